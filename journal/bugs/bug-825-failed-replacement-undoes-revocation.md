# Bug 825: a failed replacement undid a later revocation

**Found by** a tester of the fixes. A killed `enroll sign --replace` and a confirmed `revoke` gave an active account with the new key after a restore.

**Cause.** The fix of bug 975 compared a replacement only with the backup's actions.

**Fix.** A later confirmed write in the logs with another key excludes it too. Another operator's write must be 60 s later.

**Test.** `test_failed_replacement_does_not_undo_a_later_revocation` in `tests/administration/test_logged_changes.py`.
