# Bug 323: charged releases hold decoys only

## How it showed

One of the round's opening testers found it. With negative `timestamp_s`, 59 of 60 frames were `device_overloaded`, and with `burst_frame_count = 1` a third of those of a 25 frames/s camera.

## Cause

The camera's bucket started its clock at 0. It also sees intervals of 40 and 80 ms where the link's sees regular ticks, and a burst of one cap has no room for that.

## Fix

The clock starts at the first frame. With a burst of one cap, a live frame passes only a whole period after the previous one, and the ticks follow that rate. A camera of 25 frames/s then releases 12.5 useful frames per second, instead of 10 among 15 charged.

The first test demanded 15 of 25 frames at the cap. No fix can give that: two caps in 40 ms exceed the bound of one cap plus the rate. Rounding the timestamps to periods was rejected for the same reason.

## Test

`test_negative_timestamps_fill_the_token_bucket` and `test_burst_of_one_cap_pays_for_every_frame_that_passes`
