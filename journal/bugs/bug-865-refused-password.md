# Bug 865: a refused RTSP password is tried every second

**Found by** a developer, by reading. A device whose camera got a new password tried the old one every second. At a start it exited, and its unit started it again after 5 s. Cameras lock an account after a few failures.

**Cause.** The reader treated a refusal like any failed connection, and `Restart=always` undid the rule for the start.

**Fix.** Refusals are retried after 10 s, 1 minute, 10 minutes and then every 30. A start still fails at once, except as the main process of a systemd unit. An exit status that prevents the restart was rejected: a camera that refuses once while it boots would stay off for good.

**Cost.** After the camera's password is put back, the device can take 30 minutes, unless it is restarted.

**Test.** `test_password_that_is_refused_during_a_run_is_tried_at_growing_intervals` and `test_service_of_systemd_waits_after_a_refused_password_instead_of_restarting`. The first fails if the reader waits 1 s again. No test runs systemd itself.
