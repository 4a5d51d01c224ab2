# Bug 788: an upgraded helper made a leader of 0.3 charge rounds that must abort

**Found by:** a tester of the fix of bug 515, which caused it.

**Symptom:** With the helper upgraded before the leader, three of three rounds charged all 210 devices and aborted. In the other order rounds waited, but `status` showed no cause between two intervals.

**Cause:** The helper answered the call with which a leader of 0.3 begins a round, and refused the round only at its first upload. A new leader asked for the epoch after its check of the time.

**Fix:** The helper refuses that call from a coordinator, and names the upgrade. A new leader gets the epoch and the last round in one other call, before it checks the time.

**Cost:** Rounds wait until both sides are upgraded. A round that is open at the helper's upgrade is lost, unless the rounds were paused first.

**Test:** `test_coordinator_of_release_0_3_is_refused_before_it_opens_a_round` in `tests/rounds/test_aggregation_helper.py`.
