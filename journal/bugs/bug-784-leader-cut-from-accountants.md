# Bug 784: a leader that reached no accountant kept its leadership

**Found by:** a tester.

**Symptom:** With only the leader's links to the accountants cut, no version committed in 100 s, beside a healthy standby. `status` exited 0, and its warning vanished in the last 40% of each interval.

**Cause:** The leader opens no round without an accountant's fleet statement, but the fix of bug 507 compared only the links to the edges and the helper. Between two rounds, the leader checked the time before those links.

**Fix:** Having no accountant counts like a silent helper in that comparison. The leader checks both links between rounds too, and is unhealthy once its steps have failed for 60 s, which covers a fleet without a standby.

**Cost:** One call to the helper per poll while the leader waits for the next interval.

**Tests:** `test_standby_takes_over_from_a_leader_that_is_cut_off` and `test_only_coordinator_is_unhealthy_while_it_is_cut_off_between_rounds` in `tests/rounds/test_round_faults.py`.
