# Bug 871: a clip that moves inside a joined file is released again

**Found by** a tester, in the fix of bug 869. After a join of clips 0 and 2, a join of clips 0, 1 and 2 released all 240 frames of clip 2 again.

**Cause.** Both files start alike, so they were one owner of the keyframes, and clip 2 lay beyond the accountant's frame limit.

**Fix.** An owner includes the frame index. A keyframe's first verdict in a run also applies to its repetitions, so a service still plays a loop. The inserted clip stays withheld as far as the accountant's limit reaches.

**Test.** `test_clip_that_moves_inside_a_joined_file_is_repeated` and `test_service_that_starts_again_still_plays_a_loop`

**Open.** `test_clip_that_is_inserted_into_a_released_file_is_not_repeated` is the expected failure for the inserted clip.

No fix is left to try. Only the device's history could admit frames below the accountant's limit, and a device that has lost its disk would then release frames twice.
