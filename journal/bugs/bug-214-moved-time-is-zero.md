# Bug 214: the time in the state `moved` was observed, and counted 0

**Found by** one of the round's opening testers. A minute with about 25 crossings had `count` 0 and `observed_s` 60.

**Cause.** The counter skipped moved and covered frames, but only covered ones were left out of the observed time.

**Fix.** Both are missing time.

**Test.** `test_the_time_in_which_a_camera_reports_a_move_is_missing` in `tests/feed/test_observed_time.py`.
