# Bug 863: a board at the limit of its CPU counts less than release 0.3

## How it showed

A tester found it in the fix of bug 318. With 0.12 of a core, a camera counted 80 crossings against release 0.3's 135, with the flag `low_frame_rate`.

## Cause

The lost time is missing, and not miscounted. These are the means of eight RTSP cameras per release, with 0.108 of a core each, one stream of 15 frames/s, one edge and feed of the new code, and 30 s:

| Camera | Missed ticks | Crossings | `observed_s` | Crossings per observed second |
| --- | --- | --- | --- | --- |
| Release 0.3 | 30% | 132 | 30 | 4.4 |
| New | 43% | 97 | 19.5 | 5.0 |

**The edge's rule for gaps ([bug 207](bug-207-gaps-count-as-observed.md)) was one cause.** It took four missed ticks of nine for a gap, also if they alternate with frames that the tracker can follow. With 0.11 of a core, two new cameras counted 50 and 65 crossings, two that left out the reserved cell 87 and 79, and two of release 0.3 94 and 79. The test counted 5 of 5 walks without that cell, and none with it.

**The new camera also missed more ticks.** The deadline of bug 318 does not explain it. Each row has the means of four cameras with 0.108 of a core. The host was busy, and cameras of one row differed by up to 27 percentage points.

| Run | Camera | Missed ticks | Crossings |
| --- | --- | --- | --- |
| 1 | Release 0.3 | 24% | 142 |
| 1 | New | 37% | 108 |
| 1 | No `expire_frames`, no skips, and a lead of 40 ms | 44% | 78 |
| 1 | An expired frame needs no allowance before its tick, and is not skipped | 37% | 114 |
| 1 | The same, and a slow board queues frames for up to 350 ms | 27% | 115 |
| 2 | Release 0.3 | 35% | 123 |
| 2 | New | 50% | 86 |
| 2 | No file for the frames' history | 45% | 84 |
| 2 | Release 0.3's `ViewMonitor` | 45% | 83 |
| 2 | Both, with no `expire_frames`, no skips, and a lead of 40 ms | 44% | 97 |

Missed ticks were counted in `create_release`. The results' reasons overstate them, since a frame that expires in the queue says `device_overloaded` and is still released.

## The edge's fix

Four missed ticks of nine now only set the flag. A flagged frame is in a gap if a window of nine that contains it has six, or if the last 25 have 16. The head also took a missed tick for an empty street, which ended tracks. It now predicts through such a release, and reads none of its cells.

Cached detections of `pets` went through the mechanism and an edge's worker at the cap, six times per cell. A cell has the counted share of the true crossings, and the observed share of the time. All of that time is flagged.

| Missed ticks | Before | Six of nine, centred | That, and the head | Fix |
| --- | --- | --- | --- | --- |
| None | 1.00; 1.0 | 1.00; 1.0 | 1.00; 1.0 | 1.00; 1.0 |
| Every second | 0.33; 0.26 | 0.82; 1.0 | 0.89; 1.0 | 0.89; 1.0 |
| 43%, independent | 0.82; 0.79 | 0.86; 1.0 | 0.88; 1.0 | 0.88; 0.89 |
| 43%, in runs of about three | 0.76; 0.76 | 0.85; 0.97 | 0.90; 0.97 | 0.83; 0.80 |
| 65% | 0.21; 0.21 | 0.51; 0.79 | 0.70; 0.79 | 0.42; 0.29 |
| 85% | 0; 0 | 0.02; 0.15 | 0.06; 0.15 | 0; 0 |
| 17 of every 30 | 0.50; 0.71 | 0.53; 1.0 | 0.72; 1.0 | 0.69; 0.71 |
| All, at a dropout of 20% | 0; 0.01 | 0; 0.27 | 0; 0.27 | 0; 0.02 |

A centred window alone takes the ends of a long gap for observed time, and so was dropped. Standing people with bug 207's gaps get 5.0 flagged false crossings in 48 s, against 7.7. With every second tick missed they get 2.2, against 0.3. Bug 207's script passes. A decoy of the reserved cell hides at most 0.24% of a healthy camera's releases from the head.

## Fix on the device

Each thread's CPU time per frame showed the rest. Of the 7.2 ms that 0.108 of a core gives, the frames' history (bug 303) took 0.32: 0.16 for the digest and 0.16 for its writer. Once the network is at its lowest rate, a board saves time only by missing ticks, at about 1 ms each. So 0.3 ms cost up to 30 percentage points, and switching off one part at a time had vanished in the noise.

The writer now takes 0.10 ms. The network's lowest rate is one frame in eight instead of one in five, which frees 0.65 ms. These are the means of four cameras per cell, in about 30 s, with the edge's fix:

| Missed ticks; crossings | 0.108 of a core | 0.1 |
| --- | --- | --- |
| Release 0.3 | 34%; 117 | 69%; 45 |
| One frame in five | 37%; 102 | 74%; 25 |
| One frame in eight | 18%; 124 | 46%; 83 |

The cost is that a board at its limit extrapolates for up to 0.5 s, and returns to every frame within 90 s instead of 80. Writing the digests in batches was rejected: after a kill, a server's cache would release the unwritten frames again.

## Attempts

None of these was kept.

- The two changes to the queue gained fewer crossings than the noise. With the longer queue, only 5 to 21% of the results were `offloaded` or `timeout`, against 24 to 56%. A frame that expires in the queue names no release, so `--feed-output` omits it.
- Without the reserved cell, two cameras that missed 91% and 81% of their ticks reported 2 and 10 crossings in 25 observed seconds, without a flag. A fast camera counts about 110. That is a wrong answer, so the rule must stay for long gaps.

## Test

`tests/feed/test_missed_ticks.py` has the edge's tests. `test_board_that_is_too_slow_for_one_detection_in_five_frames_keeps_its_ticks` is the device's.
