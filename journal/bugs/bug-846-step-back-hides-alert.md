# Bug 846: after a step back of the clock, an old acknowledgement hid a new alert

**Found by** a developer, from a tester's lead. After a step of 140 s, a camera that died in a window of 27 s had no alert, nor had one that was covered in a window of 6 s.

**Cause.** An acknowledgement was obsolete only if it still lay 5 s in the future when the new alert appeared. `silent` appears 20 s after its start, so an acknowledgement from before the step could lie between the two.

**Fix.** An acknowledgement in the future is obsolete as soon as its camera has no alert of that kind.

**Test.** `test_an_alert_that_begins_just_before_the_time_of_an_acknowledgement_from_before_a_step_back` in `tests/feed/test_alerts.py`.
