# Bug 832: the second witness closes a store that release 0.3 has restored (open)

**Found by** a tester of the fix of bug 829. A deployment was restored, returned to release 0.3, restored there, and upgraded again. Its healthy store then closed until `reconcile`, which charges budget.

**Cause.** The second witness outlasts a reset by release 0.3, whose restore has a smaller number.

**Not fixed.** The random identifier that avoided this missed every copy from before the upgrade, and so returned budget in silence. That is worse, so the fix of bug 829 stays. The changelog's steps for going back delete the witness.

**Test.** An expected failure in `tests/administration/test_restore_bounds.py`.

Left to try, and not prototyped: ignore a second witness whose last write precedes the store's latest restore. A wrong clock could then hide a rollback.
