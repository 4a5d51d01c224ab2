# Bug 706: a restore moved the files of a starting store

**Found by** a tester, who saw it once, without a loss.

**Cause.** A reset checked only the member's port, which opens after its database. The store would have gone on writing to the files in `replaced-TIME/`.

**Fix.** A SQLite store locks its directory, as an etcd member does, and a reset takes that lock.

**Test.** `test_starting_store_is_not_reset` in `tests/store/test_sqlite_faults.py`.
