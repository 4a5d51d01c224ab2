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

## Parked cars at the start of a session

A device that already knows its cars to stand reports a count of 2 or 3 for 20 of them, and each car gets two cells a second. A new head explained
those with a few wide, fast tracks. Cells are false crossings in the first 20 s and the next 70 s, in 12 sessions on the same releases.

| Variant | 20 cars | 28 cars | Cost |
| --- | --- | --- | --- |
| Before | 54 / 1.3 | 95 / 45 | |
| A birth rate 44 times as high | 38 / 6.3 | 52 / 32 | |
| Model priors of 0.9, 0.1 and 0.02 | 15 / 0 | 35 / 1.4 | `bridge` 19% to 34% |
| Slow down tracks by the excess of tracks over the status | 11 / 0 | 16 / 0.1 | |
| The same, and such tracks cross no line | 2.3 / 0 | 3.8 / 0 | `shopfront` 25% to 56%, `tram_stop` 28% to 50% |
| The same, only while the clip is full, or has more cells than the status | 2.7 / 0 | 3.4 to 6.1 / 0 | `shopfront` still 31% to 52% |
| Kept: only while a session settles, and weighted by the track's variance | 2.3 / 0 | 1.8 / 0 | See below |

Faint walkers also outnumber the status, but their position's deviation is 0.12 to 0.29 of their width, against 0.25 to 1.0 for a track between
cars. Without the change to the still model and the higher birth rate, 28 cars gave 4.2. With 14 parked cars and real traffic, the error of a 90 s
session fell from 73% to 2%. The cost is at the start of sessions whose tracks have gaps. With a new session every 10 s, the counted share fell from
66% to 56% on `shopfront` and from 83% to 57% on `stroller`, from 95% to 90% on a suburban street with parked cars, and by 0.3 points or less on
`pets`, `freeway` and `highway`. Procedural roads, which are scored from 2 s on, went from 27.8% to 29.4% of error.

## Marking a takeover

A takeover's gap of about 1 s rarely covers a whole second, so a minute that had lost up to 3.7 s of crossings showed 60 observed seconds and no flag.

| Option | Result |
| --- | --- |
| Report the first seconds as missing | Not built: most crossings of that time are found, and its occupancy would be lost. |
| Start in the state `weak_tracks` | Not built: a dead edge would raise 1,700 alerts that no operator can act on. |
| Kept: a flag without an alert, for 5 s of observed frames | The stored format already allows new flags. It was 4 s before the [rule for gaps](track-jumps.md). |

A device's first session has no flag, because missing time precedes it. A takeover in a minute's last second flags only the next minute.

## People abreast, and large cars at the border

| Count error, 24 replays with the controller (96 for `pets`) | Before | After | Before, without noise |
| --- | --- | --- | --- |
| `pairs`, looped eight times | 23.6% | 1.4% | 25% |
| `portrait` | 6.8% | 5.5% | 1% |
| `square` | 27.3% | 23.4% | 20% |
| `pets`; `shopfront`; `bridge`; `car_park` | 8.4%; 25.3%; 18.8%; 1.4% | 8.4%; 23.5%; 20.2%; 3.5% | |
| Not used for tuning: `highway`; `entrance`; `stroller`; `night_street` | 1.4%; 69.2%; 18.6%; 53.5% | 0.6%; 70.1%; 17.9%; 52.0% | |
| Not used: MOT15's ADL-Rundle-6; KITTI-17; ETH-Bahnhof; ETH-Sunnyday | 22.3%; 11.5%; 16.1%; 25.4% | 24.7%; 10.5%; 15.1%; 28.1% | |
| Not used: TUD-Stadtmitte, a loop of 7 s with 7 crossings and a standard error of 6 points | 68% | 76% | |

The other standard errors are 0.2 to 1.9 points. The head and the counter took 26.1 microseconds per frame on `pets` before and after.

- **`pairs`: the detector.** One person is behind the other for 3 s before the line. The counter lets the visible person carry the hidden one.
  Allowing that for cars raised a suburban street's error from 4% to as much as 7%. Not releasing a person who reappears gained up to 1 point, but would count
  that person twice.
- **`portrait`: the head and the counter.** The border cuts a car's box, whose middle slows down, and the noisy track rebounds. The counter keeps the
  fastest exit of the last second. On the same releases at the cap, that gave 8.9% to 3.9%. The walkthrough's 10 of 16 was not reproduced with its
  later head, and its crop is unknown. Keeping the latest exit gained nothing. Keeping an exit that the car had passed counted 68 false returns in
  192 exits of a second crop. A duration of 1.5 s gave 2.6%, but 6.9% on `car_park`, whose loss of 2 crossings in 144 comes from this rule.
- **`square`: the detector.** At 4 of 29 crossings its mean score is below 0.45: three people are mostly covered by nearer ones, and one is 14 pixels
  tall. Such a person has no reliable track whose gaps could raise the flag, so the camera stays unflagged.

## The flags' thresholds

| State | Cause |
| --- | --- |
| `crowded` | More than about 14 moving objects at 15 frames/s, or 12 at 10. A standing object counts as an eighth. The profile `accurate` carries about 30. It is also flagged while a session that is older than 20 s still has more tracks than its object count explains, and while more than about ten standing objects have too few cells for steady tracks (in a session's first 20 s, seven, or four among 12 or more vehicles). With 18 or more tracks of vehicles, an excess is flagged from the session's start. |
| `weak_tracks` | The tracks of moving objects keep having gaps, because the objects are faint, or many and fast. The test starts 20 s into a session, and needs a few objects to pass. It ends with steady tracks, or after up to 15 minutes without any. It is also flagged while people overlap another box, except a parked vehicle's, for over a quarter of their way, even if their count is right, as on `pairs`. |
| `low_level` | The budget or the profile allows too low a level for the objects in view: 8 for any moving object, or 16 for more than two, for about 3 s. A shorter excess loses counts without a flag. |
| `covered`, `moved` | The device has reported it in three status cells in a row. Nothing is counted meanwhile. Once the new view has become the usual one, counting resumes, flagged as `moved` until you acknowledge. |

In four runs of `dpsplit detect` each, the count error of the feed's tracks ranged from 0% to 4% on `motorway`, and from 28% to 34% on `square`.
