# Bug 936: footage is released again if its motion begins after the keyframe's next frame

**Found by** a tester. A copy of `car-detection.mp4` from its second keyframe on released 137 of 317 frames again. So did nearly all of an export that holds each frame twice.

**Cause.** A keyframe was stored only if the very next frame moved.

**Fix.** It is stored at the first motion of its interval, together with that frame. The keyframe decides the frames before the motion, and the pair decides the rest. Storing the keyframe with its next frame, as before, was rejected: clips that start with two black frames would then count as one, as in bug 872. The entries that 10b1249 stored keep their meaning.

**Cost.** A file that shares a keyframe's exact picture with an earlier one, such as black, gets local results until its first motion, instead of for that one frame. Within one file, the still frames before a repeated late motion are released again.

**Test.** `test_interval_whose_motion_begins_late_is_recognised_in_another_file` and `test_late_motion_that_a_file_holds_twice_is_repeated_and_other_motion_in_the_same_view_is_not` fail without the fix.
