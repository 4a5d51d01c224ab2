# Bug 118: a leader with a slow disk stopped all grants

**Found by** the round's opening testers, who delayed each `fsync` of the leader by 500 ms.

**Cause.** Such a leader still sends heartbeats, so Raft keeps it, and every commit waits for its disk.

**Fix.** Each supervisor times one `fdatasync` every 0.5 s. A leader whose median of five is above 0.1 s, and four times another voter's, hands over to that voter. Request latency was rejected as the signal, because it is equally high on all members.

**Cost.** Two further synchronised writes a second on each member.

**Test.** `test_leader_with_a_slow_disk_hands_over` in `tests/store/test_etcd_recovery.py` times out at bbe796b. The testers' script passes.
