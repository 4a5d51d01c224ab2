# Bug 323: charged releases hold decoys only (open for a burst of one)

## How it showed

One of the round's opening testers found it. With negative `timestamp_s`, 59 of 60 frames were `device_overloaded`, and with `burst_frame_count = 1` a third of those of a 25 frames/s camera.

## Cause

The camera's bucket started its clock at 0. It also sees intervals of 40 and 80 ms where the link's sees regular ticks, and a burst of one cap has no room for that.

## Fix

The clock starts at the first frame. The burst was not changed: more room in the camera's bucket would raise the stated epsilon of 10 s by one cap.

## Test

`test_negative_timestamps_fill_the_token_bucket`, and the expected failure `test_burst_of_one_cap_pays_for_15_of_a_cameras_25_frames_per_second`
