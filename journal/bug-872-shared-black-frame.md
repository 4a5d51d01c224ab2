# Bug 872: a clip that starts with a black frame loses its first keyframe interval

**Found by** a tester, in the fix of bug 869. Of two unrelated clips with such a start, the second had 250 of 301 frames `repeated_frame`.

**Cause.** One keyframe's picture decided all frames up to the next keyframe.

**Fix.** The keyframe decides only itself. The digest of it and the following frame decides the rest, which doubles the history to 8 MiB. Clips that share both pictures, with motion between them, still count as one up to the next keyframe.

**Test.** `test_clips_that_share_only_a_black_first_frame_are_distinct`. The expected failure beside it shows two shared pictures, which is open.
