# Bug 815: a slow clock's period shows the size of the keyframes (open)

**Found by** a tester. A camera stamped 15 frames/s and delivered 12.7, on a link with twice its mean rate. With keyframes of 373 ms, the releases' period moved between 70 and 77 ms, and the camera was disconnected twice in 75 s. A blurred picture gave 77 to 79 ms and no reconnection. The fix of bug 981 did not change that.

**Cause.** The frames behind a keyframe arrive at the link's rate. They lower the median interval, by which `SourceClock` tells a slow clock from a slow link, so a part of the drift counts as lag.

**Attempts**, on a mock clock with 1,800 frames each:

| Variant | This camera: reconnections; period | Three links that are too slow: reconnections |
| --- | --- | --- |
| As shipped | 5; 67 to 77 ms | 19, 17, 11 |
| The drift is not limited by the decoder's idle time | 4; 67 to 78 ms | 19, 17, 11 |
| That, and the upper quartile instead of the median | 0; 67 to 83 ms | 18, 15, 0 |
| That, and the mean | 0; 67 to 83 ms | 0, 0, 0 |

No variant steadies the period. Those that keep the connection also accept a slow link's backlog as observed time, which is [bug 753](bug-753-slow-link-backlog.md) and worse, so none was kept.

**Test.** The expected failure is `test_slow_clock_stays_connected_if_its_keyframes_take_several_periods`.

Left to try: the slope of the least delay per window, over several windows, which a link that catches up does not change.
