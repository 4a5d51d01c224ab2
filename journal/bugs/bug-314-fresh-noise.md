# Bug 314: the same frames get fresh noise (open)

## How it showed

A reading of the journal, history and manual found it: after a restore, a board's replacement or a re-encoding, and from a frozen picture. A tester added a segment that a file holds twice under new timestamps, of which 30 of 30 frames were released again. Each such release is charged.

## Cause

A frame is recognised by exact digests, which the device's key protects, and which only its disk and its account hold.

## Fix

`detect` now recognises a repeated segment by its keyframes, if motion follows them. `serve device FILE` plays a file as a camera, so it still releases a loop. A clip of keyframes only, such as Motion JPEG, is recognised inside another file too: each frame is stored if it differs from its neighbour. A first version required motion, and missed a slowly moving clip. That costs one entry per frame, so about ten hours of such files at 15 frames/s displace the whole history. `test_clip_of_keyframes_only_is_recognised_in_a_joined_file` was its expected failure. A constant picture, and a repetition within one file, are still released again. The other cases stay open.

| Case | Attempt | Result |
| --- | --- | --- |
| A re-encoded file | Compare thumbnails of 64 x 48 within a tolerance | On a busy view of `vtest.avi`, a copy differs by 0.6 to 1.2 levels (RMS), and the frames 10 s later by over 16. On a quiet part, the copy differs by 1.25 to 1.56, and the later frames by 1.12 to 1.77. No tolerance separates them, so a quiet camera's new files would be refused. |
| A re-encoded file | The same, on the pixels that move | On the busy view, a copy differs by up to 3.3 levels, and the nearest other frame by over 21. On the quiet part, 53 of 795 frames have motion; a copy differs by up to 2.3, and the nearest other frame by 1.1 or more. A crop of 4% gives 28 to 68, like another frame. |
| A frozen picture | Treat an identical picture as repeated | The fix of bug 303 did this by accident, and a black picture lost its `covered` alert (bug 752). An encoder also repeats a still street exactly. |
| A replaced board | A digest without the device's key | Rejected on paper: an accountant could then test which video a camera has read. |
| A restore | None | The device's own disk still holds the limit. If that is lost too, no record remains. |

A damaged keyframe, and a file that is extended after a start of only one picture, also get new digests.

## Test

`test_segment_under_new_timestamps_is_repeated_unless_it_is_still`. The expected failure is `test_reencoded_file_is_recognised`.

The digests read masked pixels too. That was kept: a new mask would otherwise release every frame again. The verdict changes only a release's clean value, and a file's digest is keyed.

No fix is left to try. The tolerance fails on quiet views and on crops, and it would store pictures on the camera's disk, which otherwise holds none.
