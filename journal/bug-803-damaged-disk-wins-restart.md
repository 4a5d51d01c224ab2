# Bug 803: a damaged disk wins a restart of all members

**Found by** a tester of the fix of bug 125. One bit of an account changed on the first member's disk while all were stopped. The others copied that disk, and the budget was 1,173,741.8 instead of 100,000. Release 0.3 does the same.

**Cause.** `plan_restart` compares no content, and the members compare theirs only after they have copied it.

**Fix.** After the inspection, the source and the next most recent disk each hash all entries at the latter's revision, which covers every acknowledged write. If they differ, all three hash the third disk's revision. The outvoted disk is set aside, and the store restarts closed, as after a difference between running members. Without a majority the first member exits, and nothing changes.

etcd's `HashKV` was rejected: its value depends on each member's compaction, so intact disks can differ.

**Limits.** Disks of different epochs are not compared, nor a disk that lags by more than the source's 60 s of history, nor a member of release 0.3. Each of those already is the one old disk that the store tolerates, or part of an upgrade.

**Cost.** A restart of all members makes one more copy and one scan on two members, in parallel.

**Tests.** `test_damaged_value_does_not_outlast_a_restart` in `tests/store/test_etcd_recovery.py` was an expected failure, and `tests/store/test_restart_plan.py` has the votes.

**Open.** A damaged source that cannot be compared is copied to the other two members. The expected failure in `tests/store/test_restart_plan.py` shows it.

**Left to try:** a checksum in each stored value, which needs no second disk.
