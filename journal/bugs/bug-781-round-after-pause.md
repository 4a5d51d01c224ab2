# Bug 781: a round opened after `rounds pause` had been confirmed

**Found by:** a tester, from a lead of the round's opening testers.

**Symptom:** The aggregation helper stalled for a few seconds around the command. A round then opened and charged all 205 devices.

**Cause:** The leader read the switch before it called the helper, scanned the accounts and committed the round. Each of those can take seconds.

**Fix:** The leader reads the switch again before the commit. That left the commit itself, which a slow store can delay. So the leader also reads the switch immediately before it first announces the round to the edges, and aborts a round that no device can know of.

**Cost:** Such a round is listed as aborted, without a charge.

**Test:** `test_no_device_is_invited_after_a_pause_that_arrives_while_a_round_opens` in `tests/rounds/test_rounds.py`.
