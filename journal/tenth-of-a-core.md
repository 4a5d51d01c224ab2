# A tenth of a core, and keyframes

## Problem

A device with 1 ms of CPU time in every 10, behind a round trip of 60 ms, should have 99% of its frames on time. It had 52 and 61% on a busy Xeon, and 2 to 52% on an EPYC. A fast board's median was also above
25 ms beside the round trip, because [all frames waited for the keyframes](slots-without-arrival-times.md#latency).

**The 99% are still missed.** The stream is `benchmarks/device_cost.py`'s: 640 x 360 H.264 at 15 frames/s, with a keyframe of 51 kB every 2 s.

## Time table

Microseconds of CPU time per frame, of the 6,667 that the quota allows. They come from timers inside `serve device` on the busy Xeon, which add about 7%. The network ran on one frame in 8 in the first run, and on
nearly all in the second.

| Thread | Work | Before | After |
| --- | --- | --- | --- |
| Reader | Decoding: 740 for a typical frame, and 6,100 to 8,600 for a keyframe | 1,010 | 970 |
| | Receiving, depacketizing, and the decoder's wrapper | 360 | 370 |
| | Digests, with the history's thread | 300 | 270 |
| | Timestamps and the schedule | 210 | 150 |
| | A frame with the network; or one with template matching | 2,450; 830 | 2,130; 720 |
| | Emission and boxes | 280 | 240 |
| Event loop | Passing the frame, the reply, the timer, and their wake-ups | 860 | 780 |
| Output | | 320 | 310 |
| Link | The slot | 720 | 650 |
| | Sending, the reply, the selector and other tasks | 940 | 890 |

By `perf`, half of it is the interpreter, 15% the decoder, 10% our kernels and 5% the operating system. The host's speed varied by a quarter within a minute, so the small differences are rough.

| Time from the capture, in ms | A typical frame | A keyframe | The next two |
| --- | --- | --- | --- |
| Its cells are ready | 25 to 50 | 92 to 130 | 65 to 130 |
| The longest wait that leaves time for a reply | 45 to 60 | | |
| From the slot to the reply's arrival in the camera's process | 63 to 96 | | |
| From there to the written line | 0, or 8 to 17 if the quota ends | | |

## The limit

The deadline leaves 88 ms, which is 8.8 ms of CPU time. Sending and the reply take about 2.3 of them, and the previous frame's slot and reply fall into the same time. **A keyframe's decoding alone exceeds the rest, so the
limit is 29 frames in 30, or 96.7%.** The frames behind it catch up only with what the quota leaves. That is 1.7 ms per frame while the host is fast, and under 0.8 while it is slow.

Releasing the previous frame's boxes in a keyframe's slot would change its label, and give the edge nothing. We did not build it: `offloaded` means that the frame's own pixels fed its release.

## Why frames were late, and each change

| Cause | Change | Effect |
| --- | --- | --- |
| The wait left time for the reply to reach the link, but not for the result. A third of the frames were timeouts. | The camera's process measures the reply's time and the output's. | Not measured by itself |
| The network ran on frames that were already late. | A frame that would miss its slot skips it while the bucket is not full. | With the row above and the CPU savings: 86% in one run, and only the keyframes lost while the host was fast |
| A fixed busy fraction of 0.4 came on and off around one threshold. | The bucket is charged the link's estimated time. | Within the noise |
| One late frame in six makes the wait cover them all, and then no result is on time. | An overloaded board drops the pixel work of up to three frames that have missed their slots behind a keyframe. | By itself nothing: 6 and 14% at a load of 150 |
| | It also keeps a timely wait up to one late frame in three. | 84 and 71% at loads of 76 and 52 |
| CPU time | The link no longer wakes a task twice per slot. A frame's message holds no arrays. The rate's and the jitter's estimates use lists. | About 100, 110 and 55 microseconds |

| Attempt | Result |
| --- | --- |
| Huge pages for all anonymous memory, in case the misses were the TLB's | 7.4 and 6.8 ms per frame, against 7.4 and 6.9 |
| Debian's interpreter, which has profile-guided optimisation | 5.3 and 5.4 ms, against 5.2 and 5.4. So the cost is cache misses, and not instructions. |

## Result

Commit 5da13738, which lacks the last two rules, against 3b655f57. They ran alternately on a 32-core EPYC, with 14 measurements side by side. Each cell has the share on time in runs of 40 s.

| Share of a core | Before | 5da13738 |
| --- | --- | --- |
| 0.1 | 2, 13, 52, 33, 36, 32% | 23, 1, 8, 4, 74, 92% |
| 0.1, with a keyframe every 10 s | | 41, 58, 91% |
| 0.12 | 83, 83, 83% | 75, 93, 97% |
| 0.14 | 83, 79, 83% | 97, 86, 88% |

**At 0.1 its median was worse than before.** Its first four runs had a slower host, where the network took 7.8 to 9.0 ms against 7.1 to 7.6, and the longer wait then covered all frames. That led to the last two rules.

The finished code is commit 1ce30a07. It ran only on the Xeon, at loads of 9 to 17, beside 3b655f57 on cores that rotated, for 30 s per run at a tenth of a core.

| | On time | Results after 150 ms, of 450 |
| --- | --- | --- |
| 3b655f57 | 82, 55, 61, 86% | 23, 40, 39, 13 |
| 1ce30a07 | 94, 89, 91, 93% | 0, 0, 0, 4 |
| The same with a keyframe every 10 s | 97, 97, 96, 98% | 1, 1, 3, 1 |

What stands in the way is the keyframe's 7 ms, and 4.5 to 5.5 ms per frame in parts of which only decoding reaches 1 ms.

`dpsplit audit --timing --duration 80` ran once after the last change to timing, on eight cores of the busy Xeon. None of its 13 cases leaked, at limits of 0.18 to 0.22 bit/s, and its controls leaked 3.7 and 0.7 bit/s. It has no case with a CPU quota.

## Counts

Replays with the small network under three secrets, as the error of the vehicle counts:

| The network; missed slots | `motorway` | `highway` | `freeway` | `bridge`, which is crowded |
| --- | --- | --- | --- | --- |
| Every frame; none | 4% | 0% | 2% | 28% |
| One in 6; two in 30 | 7% | 3% | 2% | 32% |
| One in 7; three in 30 and a fifth of the others | 9% | 4% | 7% | 42% |

The last row is the price of the timely wait. Through the tutorial's commands at a tenth of a core, with 5da13738, a loop of `highway` counted 97 and 95 vehicles in its two whole minutes, of 104. Both had `slow_board`. With 1ce30a07 it counted 94 in a minute
with 58 observed seconds, and 74% were on time. Without a quota and behind 90 ms, 99.7% of 1,183 results were on time, and it counted 102 in 59 s.

## A fast board's keyframes

When under 40 ms of the deadline would be spare, a keyframe's release has the previous frame's candidates, shifted by template matching. The network runs afterwards, for the result. This needs six frames since the previous keyframe, so it never flags a board as slow.

The first version skipped the keyframe's network. The measurement's marker moves by a third of its width per frame, and 2 of 10 keyframes then had boxes that did not identify their frame. The release still has that error. Its effect on
tracks was not measured; the network on one frame in 2 leaves the counts unchanged.

The prototype's measurement, in the same job. Cells are the range of six medians beside round trips of 90 and 110 ms, and the lowest share on time.

| Camera | Before | 5da13738 |
| --- | --- | --- |
| H.264, 15 frames/s | 25.7 to 30.5 ms, 96.7% | 18.6 to 24.4 ms in five, and 37.6; 98.7% |
| H.264, 5 frames/s | 28.2 to 35.3 ms, 98% | 19.4 to 24.2 ms, 97% |
| H.264, 15 of 25 | 25.2 to 33.9 ms, 97.7% | 21.3 to 33.0 ms, 98.3% |
| H.264, 15 of 30 | 25.8 to 32.3 ms, 98.3% | 25.9 to 31.4 ms, 99.3% |
| H.265, 15 frames/s | 23.2 to 27.4 ms, 99.7% | 20.6 to 26.1 ms, 99.7% |
| CPU per frame beside decoding and the small network | 4.3, 4.1, 3.9 ms | 3.9, 3.5, 3.6 ms |
| The same with the large network, whose time is noisier | 5.9, 5.2, 2.8 ms | 4.0, 3.5, 4.9 ms |
| Eight cameras in phase on two cores, behind 90 ms | 99.1, 98.5, 98.8, 99.5, 99.3, 95.7% | 99.0, 97.8, 98.3, 99.0, 99.8, 99.6% |

The wait covers all but one of 300 frames, so two stalls of the host set it for 20 s, which would explain the 37.6 ms. A camera above 15 frames/s gains little. A keyframe that it does not use still delays the next frame, which this rule does not
defer; we did not confirm that this is the cause.

Eight cameras in phase have no spare time: their median is 136 to 138 ms, so the wait is at its limit, and a stall of a few milliseconds costs a slot. Of their 21,600 results, the benchmark read 7 `offloaded` ones after 150 ms, against 5 before. Its reader shares two
cores with the servers and the streams, so it cannot tell whose delay that is.

The network reads only the rows that the picture covers, so it needs a third more time for a 4:3 picture.
