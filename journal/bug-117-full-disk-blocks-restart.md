# Bug 117: one full disk kept a restarted store down

**Found by** the round's opening testers. `status` named no cause.

**Cause.** A restart needed a write and a whole copy on each of the three disks.

**Fix.** A member without space inspects its copy in the temporary directory. Two members suffice to record the epoch, because all three are asked and at most one forgets. If the full disk is the most recent, another member starts from a copy of it. A member that cannot write asks for no admission, and `status` shows its error. Leaving the full disk out was rejected: it may be the only current one.

**Limit.** If the temporary directory is full too, that disk cannot be read. The store then waits, as for a member that is down, and `status` names the cause.

**Test.** `test_two_members_restart_from_the_disk_of_a_third_that_is_full` in `tests/store/test_etcd_recovery.py` times out at bbe796b. Both of the testers' scripts, which fill a real file system, pass.
