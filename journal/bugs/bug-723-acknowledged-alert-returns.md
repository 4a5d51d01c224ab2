# Bug 723: an acknowledged alert returned with a feed service

**Found by** a tester. `exhausted` was acknowledged while the first service was stopped, and was listed again after its start.

**Cause.** An alert began when each service first saw it.

**Fix.** A resuming service dates a stopped camera's alert no later than an acknowledgement that followed its last release, and takes the other starts from its peer, as for bug 722.

**Test.** `test_an_alert_that_was_acknowledged_during_an_outage_returns_only_after_a_release` and `test_a_restarted_service_takes_the_start_of_a_flag_from_its_peer` in `tests/feed/test_alerts.py`.
