# Bug 800: a disk as `init` wrote it opened a store that awaited its restore

**Found by** a developer, from a lead of the round's opening testers. One member with such a disk joined a reset store, which then counted as complete although it was empty.

**Cause.** Every member in the phase `new` wrote the completion key when it first served.

**Fix.** Only the creation of an empty cluster writes that key, in the transaction of its first epoch, and only if no member awaits a restore.

**Test.** `test_initialized_disk_does_not_complete_a_restore` in `tests/store/test_etcd_recovery.py` fails at bbe796b.
