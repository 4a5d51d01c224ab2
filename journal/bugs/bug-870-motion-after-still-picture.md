# Bug 870: a second playback releases the motion after a still picture again

**Found by** a tester, in the fix of bug 866. 134 of 184 moving frames were offloaded again.

**Cause.** A still picture's second keyframe counted as new, and the search then paused until the next keyframe.

**Fix.** Every frame that differs from its predecessor is looked up, which costs one binary search.

**Test.** `test_motion_after_a_picture_that_was_still_for_two_keyframes_is_recognised`
