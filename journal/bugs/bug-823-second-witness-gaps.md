# Bug 823: the second witness missed a copy from before a restore

**Found by** a tester of the fixes. That copy served, with a revoked camera active and its spend at 0. So did a copy that was put back after the deployment had run under another name.

**Cause.** A reset deleted the identifier of bug 126, so the copy's own second witness had stopped at its position. Any store's start deleted the witness of a directory that was absent just then.

**Fix.** A reset for a restore keeps the identifier. It first cleared both positions too, which caused bug 826. An orphaned witness stays for 30 days after its last write.

**Test.** `test_copy_of_the_data_directory_from_before_a_restore_is_detected` in `tests/administration/test_restore_bounds.py`, and `test_second_witness_outlasts_a_short_absence_of_its_deployment` in `test_rollback.py`.
