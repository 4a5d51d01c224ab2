# Bug 215: dead cameras had no alert after a fast clock was corrected

**Found by** one of the round's opening testers. After a correction of 2 hours, one dead camera was `offloading`, and another's alert was hidden.

**Cause.** A release in the future counted as recent, and an acknowledgement in the future hid every new alert.

**Fix.** Future times of a camera's record become the present, and a new alert records that such an acknowledgement is obsolete.

**Test.** `test_a_dead_camera_becomes_silent_after_a_fast_clock_is_corrected` in `tests/feed/test_alerts.py`.
