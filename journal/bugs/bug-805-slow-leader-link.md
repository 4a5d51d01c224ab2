# Bug 805: latency on the etcd leader's link stopped all grants

**Found by** a tester, with 250 ms each way. A new camera stayed at `starting` for 50 s, and no member took over.

**Cause.** A constant delay starts no election, and the fix of bug 118 measured only `fsync`.

**Fix.** Each supervisor calls the other two twice a second. The least of its last five round trips is added to its `fsync` time, under the same rule for a handover.

**Test.** `test_leader_with_a_slow_link_hands_over` in `tests/store/test_etcd_recovery.py` delays the supervisor's calls. The tester's script delays real packets.
