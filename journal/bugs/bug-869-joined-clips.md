# Bug 869: clips that were read one by one are released again when they are joined

**Found by** a tester. After `detect` on two clips, their concatenation released 277 frames of the second one again.

**Cause.** An accountant knows a file by its first pictures, so the joined file was the first clip, extended.

**Fix.** The device stores which file it first read each keyframe in, if motion follows that keyframe. In any other file, the frames up to the next keyframe are repeated. That also covers a copy without its start. The tester's script now passes.

The history of RTSP frames was rejected for this: it would withhold the frames that a second run of the same file may release, because the first one only decoded them.

**Cost.** A file of up to 4 MiB, plus one run's keyframes. A clip that was decoded without being released is withheld from a joined file too. Keyframes without motion are not recognised, which is part of [bug 314](bug-314-fresh-noise.md).

**Test.** `test_clip_that_another_file_holds_is_repeated_unless_it_is_still` and `test_keyframes_outlast_a_torn_write_and_are_limited`. The first fails if a file's reader gets no stored keyframes; the second tests only their store.
