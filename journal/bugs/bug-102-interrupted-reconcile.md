# Bug 102: a repeated reconcile lost half of the accounts

**Found by** the round's opening testers. After Ctrl-C, the next `reconcile` exited 0 with 4,942 of 10,000 accounts.

**Cause.** `write_backup` skipped its check of `store/complete` on a rolled-back store, so the repeat backed up the half-deleted store and restored that.

**Fix.** The transaction that removes `store/complete` also writes the backup's path to `store/reconcile_source`. Only the last write deletes that key and the evidence. A repeat continues from the path, and refuses an incomplete store without one. A backup compares `store/complete` at its start and end, since an hourly one could overlap a reconcile too.

Deleting the keys in another order was rejected: an interruption during the load would leave the same hole.

**Cost.** The repeat needs the first attempt's file.

**Tests.** `tests/administration/test_restore_sequences.py` cancels a reconcile before each of its writes, and fails at bbe796b. The testers' script fails before and passes after.
