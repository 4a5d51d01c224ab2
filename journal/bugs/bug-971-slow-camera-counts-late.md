# Bug 971: crossings became visible after more than 2 s

**Found by** testers, as a lead: in two load runs, crossings were 2.1 to 3.1 s late, against COUNT-6. A developer isolated it.

Two edges, two services and 15 scripted cameras ran as real processes on three cores. The table has the greatest age, from its release, at which a query still lacked a crossing. Each cell is one run, with 36 to 48 crossings.

| Stated and actual frames/s | Before | Before, beside 30 busy processes | After |
| --- | --- | --- | --- |
| 15 and 15 | 1.45 s | 2.84 s | 1.52 s |
| 10 and 10 | 1.45 s | 3.97 s | 1.41 s |
| 5 and 5 | 1.59 s | 3.88 s | 1.72 s |
| 15 and 7 | 1.84 s | 3.42 s | 1.76 s |
| 15 and 4 | 2.76 s | 4.10 s | 1.81 s |

**Causes.** Starved cores delay every camera, which probably explains the load runs, and which no code here can prevent. But a camera far below its stated rate, such as a slow caller of the API, was late on idle cores too. The smoother waited for eight releases, by the stated rate, which took 2 s.

**Fix.** If the mean interval exceeds 1.5 stated ones, a frame waits for about a second at most, as it does for a camera that states its low rate. One release can then complete two frames, so that the lag can shrink.

**Cost.** Less smoothing for such cameras. On 2,400 scripted walks at 4 of 15 frames/s, the absolute error of the counts rose from 0.8% to 1.0%, and at 7 of 15 from 0.2% to 0.4%. At 15 of 15 and 5 of 5, the tracks of 3,600 walks were identical.

**Test.** `test_tracks_of_a_camera_far_below_its_stated_frame_rate_lag_by_at_most_a_second` in `tests/edge/test_crossing_delay.py`.
