# Bug 115: a forced reconcile left the store closed

**Found by** the round's opening testers. An accountant reported a missing account as a new rollback.

**Cause.** Other members served for up to a second from their cached state, while the reconcile deleted the accounts.

**Fix.** The reconcile waits out that second before its backup. A member checks its state again after each read, because the wait alone does not cover a slow one. The last write also deletes evidence that arrived meanwhile.

**Cost.** 1.1 s for each reconcile on etcd.

**Tests.** `tests/administration/test_restore_sequences.py` reads from each member before each write, and fails at bbe796b. The testers' script passes.
