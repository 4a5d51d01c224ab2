# Bug 217: one damaged byte in the first service failed `counts` and `backup`

**Found by** one of the round's opening testers. `counts` exited 2 beside a healthy second service, and `status` exited 0.

**Cause.** The decoder's error was reported as invalid input, on which no client fails over. A backup read all pages from one service.

**Fix.** A read that fails to decode is an outage of that service, which stays unhealthy until its restart. A backup continues with the next service. Truncated records, whose checksum was never reached, are refused too. Damage is found only when it is read, and the counts of the current hour have no checksum.

**Test.** `test_queries_and_backups_leave_a_service_with_a_damaged_row` in `tests/feed/test_peers.py`.
