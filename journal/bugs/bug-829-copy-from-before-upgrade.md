# Bug 829: the second witness missed a copy from before the upgrade

**Found by** a tester of the fix of bug 126. A directory that was copied under release 0.3 and put back later served, with a revoked camera active and its spend at 0.

**Cause.** The second witness was named by a random identifier in the first, which that copy lacks.

**Fix.** It is named by the deployment's identifier, which every release's credentials have.

**Cost.** [Bug 832](bug-832-witness-closes-restored-store.md).

**Test.** `test_copy_of_the_data_directory_from_before_the_upgrade_is_detected` in `tests/administration/test_restore_bounds.py` fails without the fix. `test_copy_is_detected_and_reconciled` now removes the second witness with the first, where it tests other evidence. The tester's script passes.
