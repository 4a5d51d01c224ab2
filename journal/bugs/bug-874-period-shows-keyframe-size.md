# Bug 874: the picture's detail can decide the period of the ticks

**Found by** a tester. Two streams had equal timestamps, with two gaps in every 3 s. The detailed one got 66 to 69 releases in 5 s, and the blurred one 75.

**Cause.** A longer period needed three empty ticks in a window. A large keyframe that missed its tick supplied the third, outside any epsilon.

**Fix.** The gaps are counted from the timestamps alone.

**Test.** `test_period_does_not_depend_on_which_frames_arrive_late`
