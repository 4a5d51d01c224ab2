# Bug 735: an edge with a slow disk supplied no counts to a service that was behind

**Found by** a tester, in the fix of bug 202. With MQTT and an `fsync` of 3.5 s, the service had 12 of 180 crossings, and `status` exited 0.

**Cause.** Each read that offered a report for publication waited for an `fsync`, and so timed out. Memory then withheld the run, and reported that nothing remained.

**Fix.** A read waits for no `fsync`. One that times out behind a write reports the rows that remain, so the service does not take itself as current.

**Test.** `test_a_read_that_times_out_counts_the_reports_that_remain_on_the_disk` and `test_a_read_synchronises_nothing_and_later_writes_do` in `tests/edge/test_report_disk_faults.py`.
