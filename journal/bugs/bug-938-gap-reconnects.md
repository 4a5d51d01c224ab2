# Bug 938: a gap of 2 to 5 s in an RTSP stream ends the connection

**Found by** a tester. A camera skipped 3 s, with true timestamps. The device reconnected, and lost the frames up to the next keyframe.

**Cause.** FFmpeg holds a frame until the next one begins ([bug 930](bug-930-rtsp-frame-waits-for-next.md)), so the last frame before the gap looked 3 s late.

**Fix.** The time for which a frame was held does not count as lag. After a stall of the link, the following frame is late too, and still ends the connection.

**Test.** `test_gap_of_three_seconds_with_true_timestamps_keeps_the_connection` fails without the fix.
