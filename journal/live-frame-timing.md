# When a live frame is handed to the device

## Problem

A release leaves at a fixed offset from capture, so that its timing says nothing about the picture. On a real camera the
obvious capture time is the moment when the decoder returns a frame. That moment depends on the picture: a frame with more
bits takes longer to transfer and to decode.

Measured with GStreamer's RTSP server on loopback, H.264 at 1920 x 1080 and 15 frames/s, three runs of 390 frames on a
loaded machine. Delay is the decoder's return time minus the frame's timestamp, above the run's minimum.

| Run | Median, key frames | Median, other frames | p99 | Maximum |
| --- | --- | --- | --- | --- |
| 1 | 7.7 ms | 4.6 ms | 11.9 ms | 17.8 ms |
| 2 | 7.2 ms | 4.6 ms | 12.2 ms | 19.4 ms |
| 3 | 8.9 ms | 5.3 ms | 15.9 ms | 22.6 ms |

A frame's size shows as about 3 ms even without a network.

## Options

| Option | Result |
| --- | --- |
| Submit on decoding | No added latency; the delays above appear in the release times. |
| A fixed tick takes the newest decoded frame | Not built. When the tick falls near the arrivals, the decoding time decides whether a frame is sent at all, and the wait is up to a frame period, 67 ms. |
| A jitter buffer: due at the timestamp plus an anchor | Chosen. In each run above, one anchor served all 390 frames, so no delay reached a due time. The median wait was 46 to 58 ms. |

The anchor moves, in steps of 20 ms, only when a frame misses its due time or the clocks drift apart by 250 ms. Such a move
is visible, and the manual says so. The buffer's wait is not part of `latency_ms`.

## Repeated frames

Comparing pixels would make sending depend on content, so only timestamps decide. Skipping a repeated timestamp is not
enough: each RTSP connection has its own time axis, so a stalled server that sends its cached frames on every reconnection
would have them released every time, with fresh noise. The first second and the first frame of each connection are
therefore discarded. That costs 1 s per reconnection.

A wrong guess: a stalled RTSP stream was expected to raise FFmpeg's timeout error. With a paused server, one last frame
came out seconds late instead. The backlog limit of 2 s is what keeps that stale frame from being released as a new one.

## Slow output

The first version skipped frames while the results file lagged. Output time depends on the number of boxes, so that made
sending depend on the clean frame. Now results are dropped, with a warning, and releases continue.
