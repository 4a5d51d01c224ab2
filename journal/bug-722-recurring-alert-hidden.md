# Bug 722: an old acknowledgement hid a new alert after a service's outage

**Found by** a tester. A camera recovered and died again while the first service was stopped, and then had no alert.

**Cause.** The service kept the alert's stored start, which preceded the acknowledgement.

**Fix.** A release after the start of `silent`, `exhausted`, `closed` or `outdated` begins a new alert. After a start or a pause, a service also takes every alert's start from a peer that kept running. With no such peer, a flag that ended and returned within the outage is the same alert.

**Test.** `test_a_camera_that_has_recovered_and_died_during_an_outage_has_a_new_alert` and `test_a_restarted_service_takes_the_start_of_a_flag_from_its_peer` in `tests/feed/test_alerts.py`.

**Open.** Without a running peer, an old acknowledgement hides a flag that has recurred. The expected failure in `tests/feed/test_alerts.py` shows it.

**Left to try:** the start of each view state in the edge's liveness reports. The test's edge must then state it.
