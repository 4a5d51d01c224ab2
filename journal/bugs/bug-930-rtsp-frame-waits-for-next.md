# Bug 930: an RTSP frame waits for the next one, outside its deadline (partly open)

**Found by** a tester. From a frame's last byte to its result took 241 to 257 ms at 5 frames/s. `latency_ms` said 43 to 56, and the results were `offloaded`.

**Cause.** FFmpeg's depacketizer drops the RTP marker bit and the end bit of a fragment. Its parser therefore returns a frame when the next one begins (FFmpeg's ticket 3354), and the device took that for the arrival.

**Fix of the figure.** `latency_ms` counts from the return of the preceding packet, which is when the frame's data began to arrive. It also includes the time for which a decoder holds a frame to reorder it. It is too high by up to one interval for a camera that sends the next frame's first NAL unit early. No tick or release changes.

**Test.** `test_latency_includes_the_wait_for_the_next_rtsp_frame` fails without it. The expected failure is `test_result_of_a_slow_rtsp_camera_comes_within_the_deadline`.

## Open

The wait remains, and the deadline starts after it. An `offloaded` result can be later than 150 ms by one interval of the source, which `latency_ms` now shows.

| Attempt | Result |
| --- | --- |
| Start the deadline at the first data | On a mock clock without any decoding time, no frame is offloaded at 5 frames/s, none behind 30 ms at 10, and none behind 60 ms at 15. A late frame is late with a local result too, so this only discards its track identifiers. |
| Turn the parser off, and take a short fragment of the usual last slice as the frame's end | Of 300 frames from GStreamer, 290 ended at once with one or four slices each. With slices of up to 8,000 bytes, 49 did, and 4 were cut short, which damages the picture until the next keyframe. With 1,200 bytes, none did. RTP also permits fragments of any size. |

Left to try: an RTSP client of the project's own, which reads the marker bit. It would replace FFmpeg's authentication, TLS, redirects and depacketizers, and needs real cameras to test.

Since the fix of [bug 938](bug-938-gap-reconnects.md), the frame before a gap of 2 to 5 s keeps its result too. A tester saw one as `offloaded` with a `latency_ms` of 3,115.

In two recorded runs under faults, on saturated cores, over 99% of the `offloaded` results of RTSP cameras at 10 frames/s exceeded 150 ms. The median was about 200 ms, and the maximum 286. File and API cameras had none.
