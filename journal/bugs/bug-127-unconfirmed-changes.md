# Bug 127: a restore applied changes that never committed

**Found by** a reading of the journal, history and manual. A failed raise or resume took effect at the next restore, and an import that was killed before its log entry vanished without a note.

**Cause.** The restore read no confirmations, and an import was logged only after its commit.

**Fix.** Confirmations are synchronised, and a new line says that it expects one. Without it, a raise, a resume and `fleet publish` are left out. Other actions are applied, since they may have revoked a key or opened a budget that was spent, unless a confirmed attempt replaced them. An import logs its digest before the commit. The restore names each such action.

**Cost.** One more `fsync` for each transaction of an operator. Lines that earlier releases wrote are all still applied. If a raise did commit and is repeated after the restore, spend beyond the earlier total is not charged.

**Tests.** `tests/administration/test_logged_changes.py` and `tests/administration/test_restore_bounds.py` fail at bbe796b.
