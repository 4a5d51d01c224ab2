# Wrong counts without a flag

## Problem

Four of nine real cameras had count errors of 31% to 63%, almost never flagged. Figures here are replays of cached detections, as in
[head.md](head.md), with 3 to 18 draws of the noise. Count errors vary by about 2 points, and by 5 on `approach`.

## Which stage loses the crossings

| Count error | Default | Epsilon 64 | No noise | No noise, emission from a score of 0.15 to 0.3 | Cause |
| --- | --- | --- | --- | --- | --- |
| `pets` | 10% | 7% | 7% | 7% | Mostly not the noise |
| `bridge` | 42% | 2% | 4% | 26% | The clip: distant cars take the cells |
| `shopfront` | 29% | 34% | 39% | 25% | The detector joins people who walk abreast |
| `entrance` | 61% | 62% | 59% | 28% | The detector's scores are too low |
| `tram_stop` | 63% | 59% | 63% | 80% | The labels, and then the detector |

We had taken `tram_stop` for an undercount, but it counted 150% of its labels. An image of the line's pixels over time has 82 crossings,
and the published trajectories have 37. Those of `entrance` lack 18 s, in which unlabelled people hid a part of its error. With corrected
labels, the unchanged code had errors of 33% and 74%. The figures below use those labels.

## What was kept

| Change, in this order | Effect by itself |
| --- | --- |
| The clip's order: the squared probability, a steep fall below an extent of 10, and 1/8 for still objects | `bridge` 39% to 28%. Alone, similar factors gave 31%, 30% and 38%; the last one gained 0.03 to 0.05 on the PETS reply. |
| The head doubles the odds that the clip keeps a tracked object | `bridge` 28% to 25% |
| Those odds rise with the extent | `bridge` 25% to 24%, which is within the noise |
| Velocities approach the flow of their region | `bridge` 24% to 21%; the reply on `freeway` 0.49 to 0.56 |
| A path starts at a score of 0.1, and counts once its track reaches 0.25 | `shopfront` 32% to 28%, procedural roads 34% to 30%, but `approach` 15% to 20% |
| A new search of the settings | The mean error of 13 groups 21.1% to 20.1% |
| Less process noise for still tracks in a full clip | See below |

The search was an evolution strategy with mirrored samples, on the procedural cameras and the 14 real ones that guided the design. It did two
kinds of damage that its objective did not measure, and that tests found. A person who stops and starts abruptly lost the track in 20 of
600 runs; more acceleration in the agile model and more frequent switches gave 4. And among 20 parked cars, tracks moved from car to car:
174 false crossings in 70 s. We first took the resulting flag for a false alarm. The earlier settings had 16, which no test had noticed.
With less process noise there are 1.6. A fixed exponent gave 0.06, but cost the PETS tracks 0.02. In the first 20 s of such a session there
are still 37, against 25 before.

On a motorway video that took no part in any of this, the error fell from 18% to 1% of 52 crossings.

## What failed

- **Doubling the motion input**, or raising it in dark areas: `entrance` 74% to 68% and 74%, and the first cost two other cameras 8 points.
- **An emission ramp 0.1 lower**: `entrance` 75% to 59% and `shopfront` 33% to 27%, but `bridge` 30% to 46%. Lowering it by up to 0.2 only while
  the clip has room gave 55%, 26% and 29%. No camera became right, and the ramp would leave the scores at which training suppresses faces.
- **Adding the scores of a box's classes**: 3 to 7 points on the three weak cameras, and 0.03 to 0.15 less mAP50 on three others.
- **Less suppression of overlapping candidates** gained nothing on `shopfront`.
- **Deriving a track's growth from its velocity**: `approach` 15% to 26%.
- **Extending every path by 0.3 to 0.4 s**, or following a fading track, counts one car twice: `approach` 18% to over 30%.
- The weights were not trained again. Three of the four cameras need that.

## The flag `weak_tracks`

The mean score of confirmed tracks, weighted by the distance that they travel, was 0.54 to 0.64 on the four wrong cameras and 0.71 to 0.84 on the
others. A cumulative test of it needs nothing new from the device. Unlimited speeds flagged `approach` 18% of the time, and the jitter of standing
people flagged `aisle`. The search had lowered the hit rate's weight in the score to 0.15, and no threshold then separated `motorway` from
`tram_stop` (26% and 60% flagged). So that weight is 0.5, which costs the PETS reply about 0.01. The margin is narrow: a threshold 0.02 higher
flagged `motorway` 30% of the time. Check `min_reliable_score` after any change of the settings.
