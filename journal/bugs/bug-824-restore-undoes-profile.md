# Bug 824: a restore undid a stricter profile

**Found by** a tester of the fixes. After a reconcile, or a restore with one operator's clock 40 s fast, a camera that had been set to `strict` released at epsilon 32.

**Cause.** Each logged change holds the whole account, and the last one repeated brought back the profile that it had read.

**Fix.** Only an action whose log entry names the profile can weaken it. If that action is not certainly later than the previous such one, the stricter profile stays. Lines of release 0.3 name no profile, and keep the earlier rule.

**Test.** `test_restore_keeps_the_last_profile` in `tests/administration/test_logged_changes.py`.
