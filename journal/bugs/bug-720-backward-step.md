# Bug 720: a backward step of the clock stored two minutes as one, without a flag

**Found by** a tester. After a step of 60 s, one row had 47 crossings against 24 in the control, and `observed_s` 60.

**Cause.** Edges used the same minutes again. Totals add, but sets of seconds unite.

**Partly fixed.** An edge saves the spans of time in which it has dated counts, and gives the flag `clock_step` to seconds that it observes again, also after a restart. The counts before the step had the wrong date, and nothing says since when, so they cannot be moved. Counting nothing until the clock has caught up was rejected: it discards right counts for as long as the step was. Steps of up to 2.5 s, and a span's last 2.5 s, have no flag. A tester found that time in which the edge itself was down had no flag, although its standby had counted then: 24 crossings were added with 2 flagged seconds. A span now includes the downtime before it, after a reboot only up to an hour. The edge's context is now written with every report.

**The services' spans.** An edge with a new disk, or after a reboot of over an hour, lacked the spans. Each feed service now saves the spans in which an edge has used its time, and its answers carry those that the clock has yet to pass again. With real processes, both edges lost their disks, the service restarted, and the clocks stepped back by 100 s. Of the next 55 s, 6 were flagged before this change, and 52 with it. It costs one small write in each maintenance pass, and an optional table and message field.

**Open.** The flagged row still has the crossings of both passes, with the `observed_s` of one. An edge flags no repeated time from before its disk was new, or from a reboot of over an hour, unless it reaches a service that ran then.

**Test.** `test_a_minute_that_is_counted_twice_is_flagged` in `tests/edge/test_feed_time.py`.
Expected failures there show the rest. `test_an_edge_flags_repeated_time_that_only_a_service_knows` in `tests/feed/test_edge_starts.py` shows the services' spans.

A prototype stored the repeated seconds as a series of their own. The repeated minute then had 120 crossings in 117 observed seconds, instead of 60, and after a second step 180 in 117. It still held another minute's crossings, and its `observed_s` exceeded the interval, which `missing_s` and its readers rely on.

No fix is left to try. Time that neither the edge nor a reachable service has recorded cannot be told from time that a wrong clock has skipped. The row's first pass has the wrong date, and no clock says since when.
