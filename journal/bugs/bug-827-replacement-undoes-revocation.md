# Bug 827: `reconcile` repeated a lost board replacement over a later revocation

**Found by** a tester. A rollback lost one operator's replacement, and another operator then revoked the camera. After `reconcile` the new board offloaded.

**Cause.** That revocation named the earlier key, and the merge derived `is_revoked` from the new key alone.

**Fix.** The new key counts as revoked if its replacement did not end a revocation, and the device has one that is not certainly earlier. An account whose key stays keeps `is_revoked`, since no statement lists that key. Comparing the numbers of revocations and of their ends was rejected on paper: a lost log or a failed attempt would revoke a healthy camera.

**Cost.** A failed revocation within 60 s before another operator's replacement leaves that camera revoked after a restore.

**Test.** `test_replacement_ends_only_a_revocation_that_it_has_seen` in `tests/administration/test_logged_changes.py` fails without the fix. The tester's script passes.
