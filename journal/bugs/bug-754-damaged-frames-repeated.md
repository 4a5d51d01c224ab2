# Bug 754: RTSP frames are released again after B-frames or a lost packet

## How it showed

A tester found it in the fix of bug 303. With B-frames, the last P-frame before each of 4 disconnections was offloaded twice. After one lost RTP packet, 44 frames were.

## Cause

After one new frame, only keyframes were searched, but a decoder flushes a P-frame whose B-frames never arrived. A lost packet changes the decoded pixels up to the next keyframe.

## Fix

A frame that follows a match counts as repeated, up to the next keyframe, while the history has frames after that match. This can cost up to one keyframe interval of new frames. Searching for every frame was unnecessary with that rule, and read 4 MiB per frame. A digest of the packets was rejected, since those of a still street repeat. A keyframe that was damaged itself is not recognised, which belongs to bug 314.

## Test

`test_frame_that_overtook_its_predecessors_at_a_disconnection_is_recognised` and `test_frames_that_a_lost_packet_had_damaged_are_recognised`
