# Bug 212: an edge that started in a feed outage dated counts by its own clock

Superseded: servers no longer vote on the time (`synchronised-clocks.md`).

**Found by** one of the round's opening testers. 16 crossings were stored 10 minutes early.

**Cause.** The offset to the feed's time was only in memory.

**Fix.** The edge saves it against `CLOCK_BOOTTIME` and against its wall clock, and uses the first until the machine reboots.

A reboot in the outage can also change the wall clock's error. The edge now holds the reports since a reboot until a service gives the time, and serves them shifted by the difference. It shifts each when it is read, because rewriting a day of reports would block the log. On real processes, with a new boot identifier and a clock 617 s slow, 15 of 23 crossings were stored early before this, and 0 of 24 after it.

**Cost.** After a reboot, counts wait for the first answer to a liveness report: up to 30 s if the clocks disagree, and 45 s if only the service's reads arrive. The second before a correction is missing.

**Test.** `test_an_edge_with_a_wrong_clock_keeps_the_feed_s_time_across_a_restart_in_an_outage` in `tests/feed/test_delayed_requests.py`, and the tests of reboots in `tests/edge/test_feed_time.py`.

**Open.** If the edge reboots again before a service has answered, the counts between the two reboots keep the dates of its wall clock. So do those that a service reads after the 45 s. Expected failures in `tests/edge/test_feed_time.py` show both.

**No fix is left to try.** No clock runs across a reboot except the one in doubt, so the edge cannot tell which of the two reboots has changed it.
