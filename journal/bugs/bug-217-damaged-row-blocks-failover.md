# Bug 217: one damaged byte in the first service failed `counts` and `backup`

**Found by** one of the round's opening testers. `counts` exited 2 beside a healthy second service, and `status` exited 0.

**Cause.** The decoder's error was reported as invalid input, on which no client fails over. A backup read all pages from one service.

**Fix.** A read that fails to decode is an outage of that service, which stays unhealthy until its restart. A backup continues with the next service. Truncated records, whose checksum was never reached, are refused too. Damage is found only when it is read.

A flipped bit in the current hour still changed a count, which the archive then kept and a peer could copy. Each row of `pending_counts` and `recent_counts` now has a CRC-32. Raising while summing would have restarted the service for ever, and dropping the row would lower a count. So a damaged row fails the reads of its hour until it expires, and the service is unhealthy.

**Cost.** The database has format version 3, which release 0.3 refuses. The upgrade adds two columns and rewrites nothing, so the rows of the current hour stay unchecked until they are archived. Checking a shard of 2.5 MB takes about 2 ms.

**Test.** `test_queries_and_backups_leave_a_service_with_a_damaged_row` in `tests/feed/test_peers.py`.

`tests/feed/test_stored_counts.py` flips bits, and `tests/feed/test_release_files.py` opens both tables as release 0.3 wrote them.

**Open.** Of 1,500 random flips in the used bytes of a small database's counts, names and their indexes, 849 gave a wrong answer before the checksums and 151 after them. Those hit a key, an index or a name, so that a row is not found or has another label. The expected failure in `tests/feed/test_stored_counts.py` shows it.

**No fix is left to try.** A row's checksum cannot show that an index has hidden the row. That needs a checksum for each page, which SQLite offers only as a C extension, or an integrity check of the whole file before each answer.
