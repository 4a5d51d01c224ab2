# Bug 803: a damaged disk wins a restart of all members

**Found by** a tester of the fix of bug 125. One bit of an account changed on the first member's disk while all were stopped. The others copied that disk, and the budget was 1,173,741.8 instead of 100,000. Release 0.3 does the same.

**Cause.** `plan_restart` compares no content, and the members compare theirs only after they have copied it.

**Open, not tried.** Each inspection could hash the content at the lowest revision that the three disks share, which needs a second pass. `test_damaged_value_does_not_outlast_a_restart` in `tests/store/test_etcd_recovery.py` shows it.
