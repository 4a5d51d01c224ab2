# Bug 734: a start with a slow clock hid dead cameras' alerts for good

**Found by** a tester, in the fix of bug 215. The last releases moved back by 10 minutes, before an old acknowledgement.

**Cause.** Future times were replaced at once, before any edge had voted on the time.

**Fix.** They stay for 20 s after a start or a step. If a release or an open alert then moves back past an acknowledgement, that acknowledgement is obsolete. A clock that stays slow for longer still moves the time of a dead camera's last release.

**Test.** `test_a_start_with_a_slow_clock_hides_no_alert_behind_an_older_acknowledgement` in `tests/feed/test_alerts.py`.

**Open.** That time of the last release stays wrong after the clock's correction. The expected failure in `tests/feed/test_alerts.py` shows it.

**Left to try:** keep the stored time, and limit only the one that is compared and shown.
