# Bug 303: RTSP frames are released again after a reconnection

## How it showed

One of the round's opening testers found it. A server with a GOP cache had 14 of 177 frames offloaded twice. A URL that plays a recording was released without end.

## Cause

The only defence was to discard the first second of a connection, and the end of a stream always caused a reconnection.

## Fix

`FrameHistory` keeps an 8-byte digest of 64 rows of each of the last 524,288 frames, in memory and in the data directory. A frame that an earlier connection or run has delivered keeps its tick, cost and size, and its clean value is the empty list. Its result is `repeated_frame`. A recording whose duration the server states ends the source.

| Option | Verdict |
| --- | --- |
| Skip by timestamp | FFmpeg gives each connection its own time axis. |
| Skip while frames arrive faster than their timestamps | A camera with a fast clock looks the same, and a recording plays in real time. |
| Treat every known picture as repeated | A picture that stays identical would lose its counts for ever. The search ends at the newest known frame instead. |

It costs 4 MiB of memory and of disk, and one hash and one buffered write per decoded frame. A recording of more frames than the history holds, or a lost data directory, still gets fresh noise; that belongs to bug 314.

## Test

`tests/camera/test_repeated_frames.py` and `test_repeated_live_frame_keeps_its_tick_and_releases_no_cell`
