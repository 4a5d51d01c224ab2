# Bug 816: a trimmed copy with intra refresh is released again (partly open)

**Found by** a tester. With x264's `intra-refresh=1`, none of a trimmed copy's 281 frames was recognised.

**Cause.** The decoder marks only the first picture of such a stream as a keyframe, so the whole file was one interval.

**Fix.** A frame whose packet is marked as a keyframe also begins an interval, unless the preceding packet is marked too. The tester's copy now has 280 repeated frames.

**Test.** `test_trimmed_copy_of_a_file_with_intra_refresh_is_recognised` fails without the fix.

**Open.** A copy's output begins when its first refresh is complete, which is before the next marked packet. The frames in between, one in that script, are released again. The expected failure is beside the test. A file that was read before this fix has only its first interval in the history.

Left to try: a digest of the first marked packet's bytes, which the copy holds although it cannot decode them.
