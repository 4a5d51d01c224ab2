# Bug 105: a backup took a stale file for all counts

**Found by** the round's opening testers. With two stopped feed services, `backup` exited 0 and held 0 of 32 crossings.

**Cause.** The fallback read the first service's file however old it was, and took a missing file for no counts.

**Fix.** A file counts only if its service has no peer. A missing file counts only if the store has no lines either. `feed restore` refuses a backup without counts, and both restores report the header's `counts_problem`. Removing the fallback was rejected, since the only service's file is complete.

**Cost.** `backup` exits 1 in more cases.

**Tests.** `tests/administration/test_backup_counts.py` fails at bbe796b. The testers' script fails before and passes after.
