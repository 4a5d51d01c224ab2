# Bug 217: one damaged byte in the first service failed `counts` and `backup`

**Found by** one of the round's opening testers. `counts` exited 2 beside a healthy second service, and `status` exited 0.

**Cause.** The decoder's error was reported as invalid input, on which no client fails over. A backup read all pages from one service.

**Fix.** A read that fails to decode is an outage of that service, which stays unhealthy until its restart. A backup continues with the next service. Truncated records, whose checksum was never reached, are refused too. Damage is found only when it is read, and the counts of the current hour have no checksum.

**Test.** `test_queries_and_backups_leave_a_service_with_a_damaged_row` in `tests/feed/test_peers.py`.

**Open.** A flipped bit in the current hour changes a count, which the archive then keeps and a peer can copy. The expected failure in `tests/feed/test_stored_counts.py` shows it.

**Left to try:** a checksum in each row of `pending_counts` and `recent_counts`. Release 0.3 inserts into both by position, so that needs a new format version.
