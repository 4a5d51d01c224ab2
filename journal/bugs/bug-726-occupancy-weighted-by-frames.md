# Bug 726: the mean occupancy was weighted by frames

**Found by** a tester. A minute at a low frame rate counted for less than a minute at a high one.

**Cause.** A query divided an interval's summed objects by its summed frames.

**Fix.** Each minute's mean is weighted by its observed seconds.

**Test.** `test_mean_occupancy_weights_minutes_by_their_time_at_any_frame_rate` in `tests/feed/test_observed_time.py`.
