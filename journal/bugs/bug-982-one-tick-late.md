# Bug 982: a source that is slightly faster than its ticks stays one tick late

**Found by** a developer, from a lead of [bug 862](bug-862-round-trip.md). On a mock clock, a source of 17 frames/s at `fleet.fps = 15` offloaded 45% of its frames behind 60 ms at one phase, and lost 5% of its releases.

**Cause.** The frames that pass from such a source fall on every phase of the period. The choice of a shift gave each frame its nearest tick, so all shifts looked equal. In fact a frame that misses its tick moves all later ones.

**Fix.** The loss includes each frame's wait behind its predecessor, which the timestamps give. It is 0 for even intervals, whose shifts are unchanged. Arrival times would count every stall as such a wait. The wait starts at 0 in each window, so that the ticks still follow a source that is 0.1% fast.

The mock clock ran 448 trials of 30 s: 14 pairs of rates, responses of 33 and 73 ms, and jitter, late keyframes or drift. The mean offloaded share rose from 89.5% to 94.0%, and the released one from 97.3% to 98.4%.

| Source and ticks, response | Offloaded before: mean, worst phase | After |
| --- | --- | --- |
| 16 and 15, 73 ms | 83%, 65% | 100%, 100% |
| 17 and 15, 73 ms | 68%, 27% | 100%, 100% |
| 18 and 15, 73 ms, jitter of 20 ms | 54%, 44% | 95%, 95% |
| 20 and 15, 73 ms, drift | 100%, 100% | 97%, 97% |
| 25 or 30, and 15 | Within 1.2% of each other | |
| 6 and 5, 33 ms | 75%, 60% | 70%, 60% |

The last source's frames need waits of up to 133 ms, which is the open part of bug 862.

**Test.** `test_source_slightly_faster_than_the_ticks_does_not_stay_one_tick_late`. Nine of its twelve cases fail without the fix.
