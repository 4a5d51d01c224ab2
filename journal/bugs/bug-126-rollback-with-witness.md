# Bug 126: a store that is rolled back with its witness serves

**Found by** a reading of the journal, history and manual. A copy of the whole data directory returns spent budget until a device shows a later grant.

**Cause.** The witness, the change logs and local cameras' grants all lie in that directory.

**What covers it.** A camera on another machine closes the store with its grant. It also raises its account to the spend that it has recorded (bug 113), which covers training charges, and a camera whose grant file is older.

**A wrong argument.** This was first closed as impossible, because every byte equals that of an ordinary restart. That holds for a snapshot of the machine, but not for a copy of a directory, which was the reported case.

**Fix.** A SQLite store keeps a second witness in the user's state directory. Its name derives from the first one's path and from the deployment's identifier, so no old witness closes a new deployment's store, and a copy at another path is a separate store. Witnesses of deleted deployments are removed at a store's start, 30 days after their last write. Bugs 823, 826 and 829 are gaps of the first version, which used a random identifier in the first witness.

Comparing inode numbers or creation times was rejected without a prototype: every move to a new disk would close the store, and cost a reconcile's charge.

**Cost.** A second `pwrite` per commit, without `fsync`.

**Open; no fix is left to try** if the state directory and the cameras' disks return with the copy, as in a snapshot of the only machine. Charging every stop as lost time would take budget at each restart, which BUD-6 forbids. There is no second witness for etcd, or under the example systemd unit, which hides the home directory. Only cameras and operators on other machines expose those.

**Tests.** `test_copy_of_the_whole_data_directory_returns_no_budget` in `tests/administration/test_restore_bounds.py` was the expected failure, and the one after it shows the snapshot. `test_second_witness_applies_to_no_other_store` is in `test_rollback.py`.
