# Bug 129: SQLite's refusals were ignored

**Found by** a reading of the journal, history and manual. No loss was shown.

**Cause.** A refused WAL mode and a blocked checkpoint come as result rows, which `executescript` discards.

**Fix.** Another journal mode is an error. After a blocked checkpoint, the log itself is synchronised. Refusing to start was rejected, since a running `feed backup` can block the checkpoint.

**Cost.** A file system on which SQLite refuses WAL mode no longer serves.

**Tests.** `tests/common/test_sqlite_files.py` fails at bbe796b. No power loss was simulated.
