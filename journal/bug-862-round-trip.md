# Bug 862: healthy cameras are late behind a long round trip (open in part)

## How it showed

A tester found it in the fix of bug 318. Behind 80 ms, no camera offloaded a frame, and behind 60 ms one of 30 frames/s offloaded none. Behind 30 ms, keyframes that arrived 80 ms late left 28% offloaded, and a clock that was 0.1% slow 68%. Cameras also stayed on an edge at 70 ms whose replies they discarded.

## Cause

Of the 150 ms, a frame spent 40 to 60 waiting for its tick, 15 until its release, and 15 were a margin. Skips were limited to 1%, and a keyframe every 2 s needs 3.3%. The link scored replies by the shortest planned wait.

## Fix

- The planned wait is 20 to 40 ms, and the margin 5 ms. The link scores by the longest planned wait. It cannot use the real one, which depends on pixels.
- A frame that a stall has moved to a later tick is skipped if its reply would be late, within 4% of the releases. A slow board skips none.

| Offloaded, one run each | Before | With a following phase | Kept |
| --- | --- | --- | --- |
| 60 ms; 10, 15, 25, 30 frames/s | 97, 96, 59, 0% | 100% each | 100% each |
| 80 ms | 0% each | 100, 98, 67, 81% | 90, 86, 67, 79% |
| 30 ms, late keyframes | 28% | 97% | 96% |
| 30 ms, slow clock | 68% | 100% | 100% |
| 30 ms, jitter of 40 ms | 81% | 100% | 100% |

The middle column shifted the ticks when the frames' median arrival was 8 ms out of phase. It was removed, with an earlier rule for sources below 12 frames/s: arrival times depend on the frames' sizes, so both widened the channel of bug 315. The price is that a drifting camera passes through phases in which it is late, behind more than 45 ms or below about 12 frames/s.

A first version predicted a late reply only from accepted ones. After the round trip rose from 10 to 70 ms, none was accepted, and three cameras offloaded nothing for 40 s. A timeout now raises the prediction, and the same script gives 100%.

A tester then found that a frame whose time ended in the queue lost its release. It now gets its result, and keeps its observation for the next tick. Its result names no release, so `--feed-output` omits it. With frames in bursts of 15, the crossings rose from 33 to 121 (release 0.3: 96). A board at the limit of its CPU still counts less: with 0.12 and 0.11 of a core, 153 and 99 crossings against release 0.3's 202 and 179, and in another run 80 and 28 against 135 and 64. Those counts are flagged, and their observed time is lower. That is [bug 863](bug-863-slow-board-counts.md).

Below 3 frames/s such a frame was still dropped, so 2 s of a slow CPU stopped the releases for 20 s, as the same tester found. It now keeps its tick at every rate, and the allowance for a slow detection decays by time.

An unlimited skip cost a board that needs 90 ms per frame 7% of its releases.

## Test

`test_camera_offloads_despite_a_long_round_trip_or_drift`, `test_jitter_of_40_ms_costs_few_releases`, `test_queued_frame_whose_time_has_ended_is_still_released`, `test_slow_source_keeps_its_releases_after_a_slow_detection` and `test_arrival_times_do_not_move_the_ticks`. The expected failure is `test_camera_offloads_at_every_phase_of_its_drift`.

Left to try: a profile of a board at its limit, a phase that the camera steers through a noised cell of its releases, and an alert for a camera whose replies are late.
