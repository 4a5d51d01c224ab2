# Bug 932: a trimmed copy of a file is released again

**Found by** a tester. After `detect` on a file, the result of `ffmpeg -ss 27 -c copy` released 230 of its frames again.

**Cause.** The copy's edit list hides the keyframe before the cut. FFmpeg does not output hidden frames, so the device never saw the keyframe by which it recognises a part.

**Fix.** Hidden frames are decoded for the histories, and then dropped. They count in a keyframe's position, as they do for the accountant.

**Cost.** The device knows keyframes, not frames. Of two adjacent parts that are cut between keyframes, the one that is read later gets local results for the interval that they share. A trimmed file that 10b1249 has begun to read has other positions now, so a second run withholds all that the first has decoded.

**Test.** `test_trimmed_copy_is_recognised_by_the_keyframe_that_its_edit_list_hides`, in both orders, fails without the fix.
