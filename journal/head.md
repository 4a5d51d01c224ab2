# The edge's head: a filter among decoys

## Problem

A release holds a few true cells among decoys, each cell a box with a position error of a fifth of its size. A prototype in
C tracked them with up to three association hypotheses per track and a constant velocity. It took 48 to 100 microseconds and
299 KB per camera, lost approaching cars, and started a full track for most decoys. The goals were 25 microseconds, well
under 100 KB, and right counts without calibration.

## Design

- **Candidates.** A cell that no track explains is 28 bytes: a position and a weight. Its weight flows to the cells that it
  can reach in later releases. A cell starts a track once its weight passes 0.025, from the candidate that gave it most.
- **Gates** are three range queries in prefix bit masks of the release's cells, so a query costs six loads for 64 cells.
- **A track** has three interacting motion models and four states of visibility (absent, hidden, weak, strong). Belief
  propagation weighs its cells, and each model merges them. At a constant velocity in space, a box that grows by k moves k^2
  times as fast, and the prediction applies that.
- **Smoothing** is a backward pass over 128 bytes per track and frame. The prototype carried eight lagged states in every
  hypothesis of every track; the backward pass runs only for tracks that are reported.
- **The scene prior** holds the velocity and size of confirmed tracks in 8 x 6 regions, and starts new tracks from it.
- The four lanes of a state are one SIMD register, through a Numba type of about 90 lines. Numba does not vectorise such short loops.

## Method

`benchmarks/replay.py` caches the detector's output, so a variant is scored in seconds. `benchmarks/tune_head.py` runs CMA-ES
on procedural cameras only: rendered streets and clips seen through the real detector, and boxes of roads in perspective
with modelled errors. Every real camera of docs/accuracy.md but the unseen ones guided the structure, the levels, the order of the clip and the choice
among tuning runs. The defaults are a geometric mean of four runs, because later generations wandered in flat directions
(one run lost 0.04 on PETS at an equal procedural score).

One run on PETS varies by about 0.03, and a mean of the nine others by 0.015, mostly through a cyclist with 24 labels.
Differences below that are not evidence. Cells are reply/tracks, in mAP50.

## Steps, with the detector of release 0.2

| Step | PETS | Nine others | Streets | Microseconds |
| --- | --- | --- | --- | --- |
| The prototype, on the same releases | 0.50/0.83 | 0.36/0.45 | 0.30/0.40 | |
| This filter, with guessed settings | 0.50/0.82 | 0.33/0.44 | 0.30/0.41 | 33 |
| 18 generations of tuning | 0.53/0.84 | 0.36/0.46 | 0.32/0.43 | 33 |
| The scene prior | 0.53/0.84 | 0.37/0.47 | 0.33/0.44 | 38 |
| Four cells, and the clip's order ([release-levels.md](release-levels.md)) | 0.51/0.86 | 0.39/0.48 | 0.37/0.48 | 29 |
| Thresholds for candidates and tracks 3 to 5 times as high | 0.51/0.86 | 0.40/0.50 | 0.37/0.48 | 22 |
| The filter without decoys, jitter or dropout (before the last two steps) | 0.75/0.93 | 0.46/0.52 | 0.50/0.57 | 12 |

The last row showed that the detector, and not the noise, limited the nine cameras.

## Each part alone, with a late checkpoint of the new detector

Tracks' mAP50 with one part switched off, without tuning again, and the mean count error of eight real cameras.

| Without | PETS | Nine others | Driving | Procedural roads | Count error |
| --- | --- | --- | --- | --- | --- |
| Nothing | 0.805 | 0.580 | 0.72 | 0.779 | 0.284 |
| Perspective | 0.809 | 0.565 | 0.72 | 0.758 | 0.303 |
| The scene prior | 0.808 | 0.558 | 0.73 | 0.753 | 0.346 |
| The still and agile models | 0.780 | 0.566 | 0.57 | 0.751 | 0.305 |
| The hit rate in the score | 0.809 | 0.551 | 0.68 | 0.773 | 0.289 |
| The priority class's votes | 0.805 | 0.589 | 0.59 | 0.779 | 0.284 |
| The lower weight of still objects | 0.785 | 0.578 | 0.74 | 0.778 | 0.289 |

PETS fell from 0.86 to 0.81 with the new detector, although the device's own result rose from 0.88 to 0.91. Its parked cars take
cells, and a track's box misses the overlap of 0.5 in 7% of the most confident cases. Without noise, the tracks score 0.95. With the
final weights, replays score 0.82, five runs of `dpsplit detect` 0.84, and one on an overloaded machine 0.77.

## What failed

- **A learned stage** (`experiments/head/learned_stage.py`): 29 features of a track's history, 32 hidden units, and a new
  score, class and box. With the earlier detector it gained 0.033 on held-out procedural cameras (0.498 to 0.531), and lost
  on 9 of 11 real ones, 0.02 on average. It learns the biases of the renderer's labels.
- **Clipping the predicted box at the border** seemed to be the right model of an exit. It changed no tracks by more than
  0.003, and cost the reply 0.01. What fixed exits was in the counter: a path that ends at the border and moves outwards is
  extended to it. Of 15 exits past a line 5% from the top, 3 counted before and 15 after.
- **Reporting only confirmed tracks** cost 0.01 on real cameras and 0.04 on streets. Instead, an unconfirmed track's score
  stays below 0.25, where counting starts. That costs nothing, and gives a reader of the feed the counter's rule.
- **A send probability by size**, to mirror the clip's order, gained nothing.
- **A softer race among competing candidates**, to let a cyclist beat the pedestrian on it more often, gained nothing. A weight
  of 3 on the priority class's votes did. Tuning raised it to 14, which cost the car park 0.15, so it is fixed.
- **Smaller margins at lines** (0.1 and 0.4 box sizes instead of 0.2 and 0.6) gave 0.089 instead of 0.098 on PETS, whose labels
  count every step across a line. The larger ones stay, so that a minute's wait on a line is one crossing.
- **A lag of 12 frames** gained 0.01 on PETS and the freeway. The lag stays at about 0.55 s.

## When counts are flagged

Exact boxes of walkers who cross the picture in 12 s, with three lines. Cells are the count error.

| Objects in view | 6 | 9 | 12 | 16 | 22 |
| --- | --- | --- | --- | --- | --- |
| Epsilon 32, 15 frames/s | 0.00 | 0.00 | 0.02 | 0.08 | 0.36 |
| The same, crossing in 4 s | 0.02 | 0.11 | 0.41 | 0.75 | 0.93 |
| Epsilon 32, 7 frames/s | 0.02 | 0.04 | 0.19 | 0.51 | 0.78 |
| Epsilon 32, 4 frames/s | 0.14 | 0.41 | 0.61 | 0.83 | 0.93 |
| Epsilon 16, 30 frames/s | 0.00 | 0.05 | 0.10 | 0.31 | 0.79 |
| Epsilon 8, 60 frames/s | 0.07 | 0.37 | 0.71 | 0.91 | 1.00 |
| Epsilon 64, 15 frames/s | 0.00 | 0.00 | 0.01 | 0.01 | 0.02 |

The first rule, a fixed share of the releases per object, flagged 30 frames/s from 4 objects on. The errors pass 15% where that
share times the root of the frame rate is 0.7 to 1.2, so the rule is 1. It ignores speed: 9 to 14 fast objects are undercounted
without a flag. So is whatever the detector does not see.

## The counter's rules

- A track's score reaches 0.25 only once decoys alone cannot explain it. Lines and zones count only such tracks, and other readers should too. A track that crossed a line shortly before it reached that score is counted then.
- A track can move from an object that vanishes to one that appears soon after. So a crossing in a gap of a steady track counts only if the velocity before or after the gap is at least half of that needed. In the second case, the crossing is reported at least 1 s late. In a scripted scene with such a gap after every walk, 0.2% of the walks still get a false backward crossing. The rule applies only while the state is clear.
- A hidden track keeps its velocity. A person who walks behind a pole at the line for 1.5 s is counted in 99.8% of the scripted walks, and one who vanishes 0.6 s before a line in about a quarter.
- A person whose track ends beside that of a person who walks the same way is taken as hidden, and crosses lines with the other for up to 5 s. That crossing has no track in the feed. A similar person who appears nearby cancels it.
- A release that reports a missed slot is no evidence, so tracks continue through it.
- An abrupt stop or start can split a person's track. While the state is clear, both tracks share their crossings, unless both are walking. A scripted person who pauses on a line has a wrong net count in about 1% of the walks, and one who starts to walk while hidden at a line is missed in 4%.
- A camera has up to 40 tracks. In the tests, an empty hour has no crossing, and a person who waits 90 s keeps one track.
- The head takes about 3 microseconds per frame on an empty street, 14 on a typical one and 25 on PETS. That is CPU time for 1,000 sessions on a shared AMD EPYC core. A camera's state is at most 73 KB at 15 frames/s, and 114 KB from 30 frames/s on.

## The start of a session

[Parked cars](counts.md#parked-cars-at-the-start-of-a-session) give a new session false crossings. These are the means of three lines between scripted cars, in 12 sessions at the cap:

| Parked cars | First 20 s | Next 70 s | Of these, without a flag |
| --- | --- | --- | --- |
| 40, as many as a camera has tracks | 13.3 | 6.5 | 0 |
| 20, when the device starts too and does not yet know that they stand | 10.2 | 0 | 1.2 |

A new session also misses crossings. In replays that start one every 10 s, new tracks cost 0.3 to 1.6 s of counts on the fixed cameras with right counts, and 1.7 to 3.7 s on `shopfront`, `tram_stop`, `entrance` and `stroller`, whose tracks always have gaps. The rule for gaps adds up to 0.3 s to each start, and about 1 s on `stroller` and `night_street`.
