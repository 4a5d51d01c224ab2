# Bug 978: a restore gave a replaced and then revoked account its earlier key

**Found by** a tester, by reading. The account stayed revoked, but named the key of the board before the replacement.

**Cause.** The merge never took a revoked key from a logged change, so that a wrong clock cannot replace a valid key.

**Fix.** It keeps the earlier key only if that is valid.

**Test.** `test_account_that_was_replaced_and_then_revoked_keeps_its_last_key` in `tests/administration/test_restore_bounds.py` fails without the fix.
