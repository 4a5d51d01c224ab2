# Bug 311: a stalled read ignores timeouts and signals

## How it showed

One of the round's opening testers found it. A stalled V4L2 camera was not reopened in 75 s. SIGTERM stopped neither that device nor one that waited for a keyframe.

## Cause

FFmpeg's V4L2 input blocks in `VIDIOC_DQBUF`, and never calls the interrupt callback. The stop flag was read per frame, and not per packet.

## Fix

V4L2 is opened without blocking and polled every 5 ms, up to the stall timeout. The flag is read for each packet. Only a mock driver was tested.

## Test

`test_stalled_v4l2_camera_is_opened_again` and `test_reader_stops_while_it_waits_for_a_keyframe`
