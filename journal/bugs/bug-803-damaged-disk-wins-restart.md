# Bug 803: a damaged disk wins a restart of all members

**Found by** a tester of the fix of bug 125. One bit of an account changed on the first member's disk while all were stopped. The others copied that disk, and the budget was 1,173,741.8 instead of 100,000. Release 0.3 does the same.

**Cause.** `plan_restart` compares no content, and the members compare theirs only after they have copied it.

**Fix.** After the inspection, the source and the next most recent disk each hash all entries at the latter's revision, which covers every acknowledged write. If they differ, all three hash the third disk's revision. The outvoted disk is set aside, and the store restarts closed, as after a difference between running members. Without a majority the first member exits, and nothing changes.

etcd's `HashKV` was rejected: its value depends on each member's compaction, so intact disks can differ.

**Limits.** Disks of different epochs are not compared, nor a disk that lags by more than the source's 60 s of history, nor a member of release 0.3. Each of those already is the one old disk that the store tolerates, or part of an upgrade.

**Cost.** A restart of all members makes one more copy and one scan on two members, in parallel.

**Tests.** `test_damaged_value_does_not_outlast_a_restart` in `tests/store/test_etcd_recovery.py` was an expected failure, and `tests/store/test_restart_plan.py` has the votes.

**Checksums.** Accounts, lines and zones, the operators' log and the rounds' records now end with a CRC-32, as one more field of their map, which release 0.3 ignores. A damaged one is an error that names its key, on SQLite too, and a backup refuses it. Models, versions and the fleet statement already had digests or signatures. It costs 15 bytes per record. A wrapper around every value was rejected, because members and clients of 0.3 could not read it during an upgrade. `tests/store/test_record_checksums.py` flips every bit of an account.

**Open.** A damaged source that cannot be compared is still copied to the other two members, and then needs a restore. Damage goes unnoticed in a key, a revision, the store's own counters, and a record that 0.3 wrote and nobody has written since. Expected failures in `tests/store/test_restart_plan.py` and `tests/store/test_record_checksums.py` show both.

No fix is left to try. The lagging disks lack the intact value, and etcd offers no checksum of its database's pages.
