# Bug 212: an edge that started in a feed outage dated counts by its own clock

**Found by** one of the round's opening testers. 16 crossings were stored 10 minutes early.

**Cause.** The offset to the feed's time was only in memory.

**Fix.** The edge saves it against `CLOCK_BOOTTIME` and against its wall clock, and uses the first until the machine reboots. If a reboot during the outage also changes the wall clock's error, the edge has no source for the right time until a service answers.

**Test.** `test_an_edge_with_a_wrong_clock_keeps_the_feed_s_time_across_a_restart_in_an_outage` in `tests/feed/test_delayed_requests.py`.

**Open.** The counts of such a reboot are misdated until a service answers. The expected failure in `tests/edge/test_feed_time.py` shows it.

**Left to try:** report them by `CLOCK_BOOTTIME`, and date them once a service has answered.
