# Bug 913: an abandoned liveness report made working cameras `silent`

**Found by** a tester. An edge's calls to the feed service were dropped for 14 s. Thirteen seconds after that outage, 23 and 28 of 30 offloading cameras were `silent`, with the alert.

**Cause.** The kernel retransmitted the first lost report after the edge had given it up, and the service took its old times as current.

**Fix and test.** Those of [bug 911](bug-911-abandoned-request-arrives-late.md). The tester's script passes with it.

A service that was paused can still read such reports from its sockets in any order. So it also refuses a report whose `uptime_s` is below that of the same run's latest. The edge has queued that report's contents again when its call failed. `test_a_late_liveness_report_replaces_no_newer_state` in `tests/feed/test_delayed_requests.py` shows that.
