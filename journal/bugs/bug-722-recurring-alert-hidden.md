# Bug 722: an old acknowledgement hid a new alert after a service's outage

**Found by** a tester. A camera recovered and died again while the first service was stopped, and then had no alert.

**Cause.** The service kept the alert's stored start, which preceded the acknowledgement.

**Fix.** A release after the start of `silent`, `exhausted`, `closed` or `outdated` begins a new alert. After a start or a pause, a service also takes every alert's start from a peer that kept running.

With no such peer, a flag that ended and returned within the outage was still the same alert. An edge now records in its durable reports when a camera has been without a flag for 30 s, and a service that reads this ends the older alert. A start time in the liveness reports was rejected on paper, because a restart of the edge loses it. An edge also records the flags that it has never seen, once per camera and connection, since another edge may have seen them. On real processes, with a restart of the edge in the outage, the second cover gave no alert before this, and `covered` after it.

**Cost.** One further record per camera and connection, also for a camera without lines and zones.

**Test.** `test_a_camera_that_has_recovered_and_died_during_an_outage_has_a_new_alert` and `test_a_restarted_service_takes_the_start_of_a_flag_from_its_peer` in `tests/feed/test_alerts.py`.

`test_a_cover_that_ends_and_recurs_during_the_only_services_outage_is_a_new_alert` in `tests/edge/test_feed_time.py` covers the outage without a peer.
