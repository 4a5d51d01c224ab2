# Bug 862: healthy cameras are late behind a long round trip (open for frames that arrive unevenly)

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

The middle column shifted the ticks when the frames' median arrival was 8 ms out of phase. It was removed, with an earlier rule for sources below 12 frames/s: arrival times depend on the frames' sizes, so both widened the channel of bug 315. A drifting camera then passed through phases in which it was late, behind more than 45 ms or below about 12 frames/s.

A first version predicted a late reply only from accepted ones. After the round trip rose from 10 to 70 ms, none was accepted, and three cameras offloaded nothing for 40 s. A timeout now raises the prediction, and the same script gives 100%.

A tester then found that a frame whose time ended in the queue lost its release. It now gets its result, and keeps its observation for the next tick. Its result names no release, so `--feed-output` omits it. With frames in bursts of 15, the crossings rose from 33 to 121 (release 0.3: 96). A board at the limit of its CPU still counts less: with 0.12 and 0.11 of a core, 153 and 99 crossings against release 0.3's 202 and 179, and in another run 80 and 28 against 135 and 64. Those counts are flagged, and their observed time is lower. That is [bug 863](bug-863-slow-board-counts.md).

Below 3 frames/s such a frame was still dropped, so 2 s of a slow CPU stopped the releases for 20 s, as the same tester found. It now keeps its tick at every rate, and the allowance for a slow detection decays by time.

An unlimited skip cost a board that needs 90 ms per frame 7% of its releases.

## Second fix: a phase that follows noised cells

- The camera's process chooses one of ten shifts from the last 2 s of frames, and puts a status cell into three releases that have no status. The link reads the mechanism's output, and shifts the ticks. Edges ignore those cells, so no format changes. The un-noised shift for sources below 3 frames/s is removed.
- A live frame is detected first, and then takes the earliest tick that it can still reach. Before, the longest recent detection decided, so one stall cost later frames their ticks.
- `LIVE_LEAD_S` fell from 40 to 30 ms. Without a network delay, the median latencies were 42 to 48 ms, of which 15 are the release's offset and about 2 the edge. The link had discarded replies that were on time, and the simulator had given each frame the longest wait of the old design. The simulator's wait fell with it, and [a review](../review-of-changed-tests.md#second-review) restored its 40 ms. The table's simulation ran with 30 ms after the fix, so its two figures are not comparable.

| Offloaded, one run each on a busy host | Before | After |
| --- | --- | --- |
| 80 ms; 10, 15, 25, 30 frames/s | 90, 86, 67, 79% | 99, 99, 99, 100% |
| 60 ms, a clock that is 0.1% fast | 60% | 100% |
| 60 ms; jitter of 40 ms, keyframes 50 ms late | 97, 96% | 98, 97% |
| 1, 2, 3, 5 frames/s after 2 s of a slow CPU | 86% released at 3 | 96, 98, 99, 100% released |
| Simulation, 40 devices, 20 to 80 ms | 99.61% | 99.93% |
| 30 ms, keyframes 80 ms late at 5 frames/s | 43% | 43% |
| 30 ms, frames in twos and in threes | 52, 60% | 61, 33% |

All but the first row precede the last change of the loss, which counts a frame as ready until 5 ms after its tick. Without that, 25 frames/s offloaded 69% behind 80 ms.

The shortest mean wait was the first loss. It left no margin: behind 80 ms, keyframes that were 80 ms late cost two ticks each, and 68% were offloaded on the mock clock. A Cauchy loss around a slack of 12 ms passes that test.

The costs: a correction replaces one cell in three releases, which at `strict` is their only one. An earlier tick leaves the token bucket short by that time, so about one release per period of total shift gets a lower level.

## Open

Each period has one tick, so the last of three frames that arrive together waits two periods. A keyframe that misses its tick moves later frames too, and a skip repairs that within 4% of the releases, whereas 5 frames/s need 10%, as do keyframes that are 200 ms late at 15 frames/s. While the reserve of skips lasted, that camera offloaded 80% of its frames and lost 10% of its releases. A late result loses nothing from the counts, so the limit stays.

No fix is left to try: further ticks would exceed the token bucket, and a tick at each frame's arrival would show its size. An alert for late replies is a new feature.

## Test

`tests/device/test_deadline.py` and `tests/device/test_tick_phase.py`. The expected failure is `test_camera_offloads_frames_that_arrive_unevenly`.

## The three failures are worse than with release 0.3

`three_failures.toml` ran three times on each commit, alternately, on 32 AMD EPYC cores that the simulation saturates. No run violated a safety condition, and each committed five rounds. Cells give the median and the range.

| | bbe796b | 67bf55c |
| --- | --- | --- |
| D5, worst district | 98.5% (95.1 to 98.9) | 88.7% (71.1 to 93.9) |
| L1, recovery | 2 s (2 to 3) | 12 s (9 to 20) |
| L3, other districts' rate | 98.2% (94.9 to 98.9) | 77.7% (63.7 to 82.5) |
| Frames skipped without a free core | 19,049 | 76,059 |
| CPU time of the whole run | 4,097 s (3,843 to 4,280) | 4,563 s (4,226 to 4,585) |

The later checker counts from 40 ms earlier, and the later run needs 11% more CPU time. These runs do not separate the two. On another machine, one run of 7213ceb gave 98.9% and 1 s, and one of 0d4bf0f on 28 shared cores 95.7% and 4 s. A first round also committed from 300 or 436 devices in two of four later runs, and always from 1,500 before. No test shows any of this.

### Causes

The small first round was [bug 985](bug-985-small-first-round.md). It saved 14% of the devices' CPU time in the first 32 s, and so flatters a run. One run of 10b1249 on an idle machine met every goal (99.42%, 3 s, 99.3%), which no run below repeats.

The scenario's first 32 s, which have no fault, ran on 32 otherwise idle cores. For diagnosis only, the third row has `CAPTURE_LEAD_S = 0`, so its deadline counts from the tick, as in release 0.3.

| Code | First round | D5, per run | Retransmissions, thousands | CPU time of devices; edges |
| --- | --- | --- | --- | --- |
| bbe796b | Not recorded | Met in three of three | Not recorded | Not recorded |
| d1e9a53, with bugs 985 and 986 fixed | 1,500 | 97.8, 88.1, 95.9% | 40, 74, 59 | 547 to 575 s; 83 to 87 s |
| The same without the 40 ms | 1,500 | 99.6, 99.3% | 1, 4 | 529, 542 s; 82, 84 s |
| 10b1249 | 1,500 | 89.2% | 77 | 578 s; 86 s |
| 10b1249 | 341 | 98.4% | 28 | 496 s; 73 s |
| 7213ceb | 515 | 98.6% | 21 | 491 s; 73 s |

So the main cause is the 40 ms, which a real camera waits and release 0.3 did not count. Without them, the 99th percentile of the latency was 108 and 116 ms, and with them a device waits for only 105 ms after the tick. Retransmissions then rise, probably as hedges, which a device sends once it misses 5% of its deadlines. They load the host further.

The whole scenario then ran three times on each commit, alternately.

| | bbe796b | 29bd4cf |
| --- | --- | --- |
| D5, worst district | 93.3, 99.2, 99.6% | 88.0, 88.2, 92.0% |
| L1, always that of the partition | 5, 2, 2 s | 12, 8, 8 s |
| L3 | 85.2, 98.7, 99.6% | 86.8, 81.5, 93.2% |
| 95% of the dead edge's devices offload again | 1.4, 0.7, 0.5 s | 1.6, 1.6, 0.9 s |
| Median CPU time: devices, edges, store | 2,516, 395, 213 s | 2,708, 431, 268 s |
| Accountants, feed, coordinators, helper | 47, 34, 29, 31 s | 54, 43, 31, 30 s |
| Seconds for which the cores waited for the hypervisor | 326, 26, 2 | 33, 46, 2 |

No run violated a safety condition, and each committed five rounds, the first from 1,500 devices. The later commit's edge died with 1,678 to 1,710 devices. The measured noise of its 15 sums was 11,473 to 11,687 steps, against 11,585 declared and 8,192 required.

The CPU time is 9% higher, in every role that handles frames or the store. [Bug 986](bug-986-canary-scan-cost.md) was a small part of that. The hedges, and the heartbeat every 2 s that carries revocations, add datagrams; their shares were not measured, nor was the cause of the store's rise.

This stays open. Dropping the 40 ms would weaken the checker, and cheaper simulated devices are speed work. It has no expected failure, because the result depends on the host's load: the same code gave 88 to 98%.
