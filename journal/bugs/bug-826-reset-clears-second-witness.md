# Bug 826: a reset cleared the second witness

**Found by** a tester of the fix of bug 823, which caused it. An older copy of the data directory served if it was put back directly after a restore or a reset.

**Cause.** The reset cleared both witnesses, so that a restore with a lower number could serve, and nothing was recorded until the first commit after the restore.

**Fix.** A reset clears only the first witness. The commit that completes a restore or a reconcile overwrites both, also with a lower position.

**Tests.** `test_older_copy_is_detected_directly_after_a_reset` in `tests/administration/test_restore_bounds.py` fails without the fix. The test after it shows that a restore with a lower number serves.
