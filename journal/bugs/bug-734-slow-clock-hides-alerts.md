# Bug 734: a start with a slow clock hid dead cameras' alerts for good

**Found by** a tester, in the fix of bug 215. The last releases moved back by 10 minutes, before an old acknowledgement.

**Cause.** Future times were replaced at once, before any edge had voted on the time.

**Fix.** They stay for 20 s after a start or a step. If a release or an open alert then moves back past an acknowledgement, that acknowledgement is obsolete.

A clock that stayed slow for longer still moved the time of a dead camera's last release for good. The record now keeps the original time too, which returns once the clock skips forward by as much, in a step or across a restart. Showing it as soon as the clock passes it was rejected: after a fast clock's correction (bug 215), it is the wrong one.

**Cost.** An alert that was acknowledged under the slow clock returns once with the corrected time.

**Test.** `test_a_start_with_a_slow_clock_hides_no_alert_behind_an_older_acknowledgement` in `tests/feed/test_alerts.py`.

`test_a_clock_that_stays_slow_keeps_the_time_of_the_last_release` there covers the longer case.
