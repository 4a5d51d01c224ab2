# Bug 795: a close did not wait for the resends

**Found by:** a developer, from reading the code.

**Symptom:** By calculation, if an edge died at a round's close, at least half of its paid uploads were left out, and a small fleet's round could abort.

**Cause:** Devices spread their resends over a tenth of the interval, and at most 10 s. The close waited at most 5 s. The tests' intervals were too short to reach either limit.

**Fix:** The close waits up to 15 s, and still at most a quarter of the interval. A shorter spread would put a whole district's uploads on its standby edges while they take over.

**Cost:** A close that lacks uploads ends up to 10 s later.

**Test:** `test_close_waits_for_the_last_resend_after_a_failover`.
