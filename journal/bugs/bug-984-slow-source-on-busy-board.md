# Bug 984: a slow camera on a busy board stays one period late

**Found by** a tester. On busy cores at 5 frames/s, a camera timed out on about 75% of its frames, while one of release 0.3 offloaded 96% of the same stream.

**Cause.** The ticks followed the typical frame by 12 ms, however much the frames' times varied. A frame that misses its tick moves all later ones by a period, and skips repair that for only 4% of the frames ([bug 862](bug-862-round-trip.md)).

**Fix.** At 10 frames/s and below, the slack grows to 26, 40 or 54 ms if more than two of the last 100 frames needed it. Frames that even 54 ms would not admit do not count. The request still travels as a noised cell, and no server's reply enters it. Faster sources keep 12 ms, because a frame that is one tick late can still be on time there.

| Offloaded at 5 frames/s | Before | After |
| --- | --- | --- |
| Real processes, one run of a minute: exponential jitter with a mean of 20 ms | 30% | 92% |
| The same, without jitter: eight busy loops and two deployments on three cores | 16% | 46% |
| Mock clock, response of 33 ms: jitter with a mean of 10, 20 and 40 ms | 93, 48, 13% | 99, 97, 32% |
| Every tenth frame 50 ms late | 29% | 100% |
| The same, response of 83 ms | 29% | 10% |

Over 72 cases on the mock clock, the offloaded share rose from 62% to 71%, and the released one from 95.3% to 96.6%.

**Cost.** Up to 42 ms of latency for such a camera, which can make it late behind a long round trip. At 10 frames/s with a mean jitter of 40 ms and no network delay, 31% are offloaded instead of 42%.

**Test.** `test_slow_source_on_a_busy_board_does_not_stay_one_period_late` fails without the fix.

**What remains** is the open part of bug 862: if over 4% of the frames are more than 60 ms late, most results are still local. Release 0.3 had no such state, and was not run in these trials.
