# Bug 862: healthy cameras are late behind a long round trip (open in part)

## How it showed

A tester found it in the fix of bug 318. Behind 80 ms, no camera offloaded a frame, and behind 60 ms one of 30 frames/s offloaded none. Behind 30 ms, keyframes that arrived 80 ms late left 28% offloaded, and a clock that was 0.1% slow 68%.

## Cause

Of the 150 ms, a frame spent 40 to 60 waiting for its tick, 15 until its release, and 15 were a margin. The ticks kept their phase, on the wrong guess that any phase suffices at 15 frames/s. Skips were limited to 1%, and a keyframe every 2 s needs 3.3%.

## Fix

- The lead is 25 ms, the phase has steps of 10 ms, and the margin is 5 ms.
- Every 3 s, the ticks shift if the frames' median arrival is over 8 ms out of phase. That time is taken before decoding, and a keyframe does not move it. It still depends on the frames' sizes behind a slow link, which widens bug 315 to every frame rate.
- The first frame that a stall has moved to a later tick is skipped, within 7% of the releases. A slow board skips none.

| Offloaded, one run each | Before | After |
| --- | --- | --- |
| 60 ms; 10, 15, 25, 30 frames/s | 97, 96, 59, 0% | 100% each |
| 80 ms | 0% each | 100, 98, 67, 81% |
| 30 ms, late keyframes | 28% | 97% |
| 30 ms, slow clock | 68% | 100% |

A lead of 30 ms gave only 36 to 64% behind 80 ms. Following the earliest arrival instead of the median, as in the runs of the first two rows, cost 8% of the releases under 40 ms of jitter. An unlimited skip on a board that needs 90 ms per frame cost it 7%.

## Test

`test_camera_behind_80_ms_offloads_despite_drift_and_late_keyframes`, `test_jitter_of_40_ms_costs_almost_no_release` and `test_phase_follows_the_usual_arrivals_and_not_those_of_large_frames`. The expected failure is `test_camera_of_25_frames_per_second_offloads_behind_80_ms`: such frames pass at uneven intervals, so some wait 27 ms longer.

Left to try: every second frame of 25 behind a long round trip, and an alert for a camera whose replies are late.
