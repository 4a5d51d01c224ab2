# Bug 730: a recording raised alerts for its camera, and reached MQTT as live

**Found by** a tester, as a lead. A test with a recorded session confirmed both: its state `moved` would have flagged the live counts until an acknowledgement.

**Cause.** Only crossings and summaries checked `is_recorded`.

**Fix.** A recording's liveness has no view state. Its frames stay on MQTT, where programs may expect them, with `"is_recorded": true`.

**Test.** `test_a_recording_raises_no_alert_for_its_camera_and_its_published_frames_are_marked` in `tests/feed/test_observed_time.py`.
