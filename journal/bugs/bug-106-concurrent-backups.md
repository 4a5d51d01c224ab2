# Bug 106: two backups shared one temporary file

**Found by** the round's opening testers. One of two overlapping backups exited 0 and left an unreadable file.

**Cause.** `open_file_atomically` opened one fixed name without a lock, so the second process wrote into the file that the first had renamed.

**Fix.** A writer holds `flock` on the temporary file, and checks that the name still leads to it. Other writers wait. A backup is exclusive: it refuses another writer, and checks for the target under the lock. Random temporary names were rejected, because each crash would leave another file.

**Cost.** `feed backup` turns SQLite's own locks off for its target, since NFS maps `flock` to the same kind of lock. That was not run on NFS.

**Tests.** `tests/common/test_files.py` fails at bbe796b. The testers' script fails before and passes after.
