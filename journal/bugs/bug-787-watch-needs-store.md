# Bug 787: `approve --watch` exited if the store was down at its start

**Found by:** a tester, as a lead.

**Symptom:** The command exited with status 1, although it waits out the same outage a moment later. No version then served until someone started it again.

**Cause:** It opened a client of the store first, which it never used: each approval opens its own for the log.

**Fix:** It starts without that client.

**Test:** `test_watch_waits_for_a_store_that_is_down_at_its_start` in `tests/rounds/test_approval.py`.
