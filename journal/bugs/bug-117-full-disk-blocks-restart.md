# Bug 117: one full disk kept a restarted store down

**Found by** the round's opening testers. `status` named no cause.

**Cause.** A restart needed a write and a whole copy on each of the three disks.

**Fix.** A member without space inspects its copy in the temporary directory. Two members suffice to record the epoch, because all three are asked and at most one forgets. If the full disk is the most recent, another member starts from a copy of it. A member that cannot write asks for no admission, and `status` shows its error. Leaving the full disk out was rejected: it may be the only current one.

**A regression.** The first fix refused to restart with two disks of 170 MB free, which a tester found. Its estimate of the copy included etcd's preallocated logs. The estimate now only guides the choice of the first voter (`test_members_with_little_space_restart`).

**A host with one file system.** Another tester filled the temporary directory too. The copy now goes to `/dev/shm` if neither disk has room, and the next inspection removes a copy that a killed supervisor left there. `test_two_members_restart_beside_a_host_that_is_full` shows it. Its mock had failed every copy, and now fails every copy outside `/dev/shm`.

**A host without memory either.** If its own inspection fails and it is short of space, the member lets another one download and inspect each of its two data directories, in that one's `discarded/`. It holds its lock meanwhile, so the data cannot change. Such a disk is not hashed for [bug 803](bug-803-damaged-disk-wins-restart.md). `test_two_members_restart_beside_a_host_without_room_for_a_copy` was an expected failure.

**Test.** `test_two_members_restart_from_the_disk_of_a_third_that_is_full` in `tests/store/test_etcd_recovery.py` times out at bbe796b, and its second case, in which that host has the only current disk, timed out before the last change. Both of the testers' scripts, which fill a real file system, pass.
