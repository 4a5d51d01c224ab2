# Bug 872: a clip that starts with a black frame loses its first keyframe interval

**Found by** a tester, in the fix of bug 869. Of two unrelated clips with such a start, the second had 250 of 301 frames `repeated_frame`.

**Cause.** One keyframe's picture decided all frames up to the next keyframe.

**Fix.** The keyframe decides only itself. The digest of it and the following frame decides the rest, which doubles the history to 8 MiB. Clips that share both pictures, with motion between them, still count as one up to the next keyframe.

**Test.** `test_clips_that_share_only_a_black_first_frame_are_distinct`. The expected failure beside it shows two shared pictures, which is open.

**Failed: a digest for every frame.** With keyframes 50 frames apart, that prototype withheld 2 frames of the other clip instead of 50. But a copy of a released clip that had lost one frame decoded to other pixels, and 44 of its 99 frames were no longer withheld, against none. The history was also 25 times as large.

No fix is left to try: a digest cannot tell a damaged copy from other footage, and releasing a frame twice is worse than a local result.
