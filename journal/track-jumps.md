# Tracks that jump across a line

## Problem

In the scene `recorded` of `experiments/promise_check/sweep_takeovers.py`, a person vanishes and the next one appears 105 pixels back, 1.5 s later.
1.2% of the walks got a false backward crossing. Other scripted scenes were worse: two standing people 75 pixels apart gave 12%.

A track without cells lives for about 3 s, because its object may be faint. Decoys move weight to its agile motion model, and the deviation of its
position grows from 3 to over 30 pixels. Its gate then contains the next object, or enough decoys. The smoother draws a path at 70 pixels/s, with
scores of 0.25 to 0.6, and the counter took that path for observed motion. Three variants have the same cause:

- A new track's first cell is a decoy on the other side of the line.
- A new session sees only the last three cells of an object, so that any velocity is probable.
- The lost track follows the object's new track, ends beside it, and is counted as a hidden companion.

## What failed

Each scripted scene has 2,000 draws of the noise, and each real camera 48, at the cap. All variants ran on the same releases.
`faint` is a person with a score of 0.42 who crosses and returns.

| Variant | False crossings: walking; standing | Missed behind a pole for 1.5 s | Count error: `pets`; `shopfront`; `approach`; `stroller` |
| --- | --- | --- | --- |
| Before | 14; 245 | 3 | 8.5%; 24.0%; 9.6%; 17.5% |
| A death rate that rises with the position's variance | 3; 97 | 190 | 8.9%; 28.0%; 8.5%; 20.8% |
| Less process noise for a track that is probably absent | 7; 137 | 1 | 8.6%; 21.1%; 7.7%; 17.9% |
| Such a track must be confirmed again | 4; 89 | 25 | 8.3%; 28.7%; 31.1%; 27.2% |
| A path restarts when it leaves its predicted corridor | 2; 9 | 5 | 9.5%; 26.0%; 8.9%; 29.4% |

In a crowd, many true crossings come from tracks that move between neighbours, so ending such tracks loses counts. The smaller process noise does not
fix the problem, and cost `bridge` 2.6 points.

## What was kept

The head is unchanged. The counter tests a crossing only if the track had a score of 0.8 in the last 3 s, and then one below 0.6. The rows are
cumulative, and were measured on a prototype whose thresholds differed slightly.

| Step | Effect |
| --- | --- |
| Twice the velocity before the gap must reach the line | Backward crossings: walking 11 to 2, standing 244 to 17 |
| That velocity is an average over 0.5 s | Standing 17 to 8; misses of a large person behind a pole 4 to 0 |
| A hidden companion's steady velocity must not oppose the other's | A person who turns while hidden: 73 to 39 double counts |
| A path's velocity must explain its crossings before its confirmation | Backward crossings of cars 5 to 2; `bridge` 19.2% to 18.8% |
| A rejected crossing counts if the velocity 1 s later agrees | A person who starts while hidden: 1,876 to 696 misses, against 601 before. Without the delay, standing had 77 false crossings. |
| No test in a flagged scene | `stroller` 19.0% to 17.5% |
| A session's first paths need no earlier score of 0.8 | 596 to 29 backward crossings in 40,000 sessions that start as the person vanishes; `faint` 534 to 733 misses of 4,000, on different draws |

Applying the test to every track would have rejected 6% of the crossings of `faint` and 14% of those of `night_street`.

## Result

The draws of both tables were not used to choose the thresholds, but the scenes and the cameras were. Both versions ran on the same releases.

| Scripted scene | Before | After |
| --- | --- | --- |
| `recorded`: backward crossings in 16,000 walks | 191 | 27 |
| `recorded`: `then_backward` in 128,000 takeovers | 666 | 118 |
| `entry`: counted; backward, in 2,000 walks | 1,330; 55 | 1,565; 2 |
| `car_exit`: `missed_s`. The other scenarios changed by 0.02 s or less. | 0.65 | 0.69 |
| Standing; a jump ahead of a slow walker; a turn while hidden: false crossings in 2,000 | 244; 108; 117 | 5; 9; 33 |
| Missed behind a pole for 0.5; 1; 1.5 s | 0; 0; 4 | 0; 0; 4 |
| Missed: a start while hidden; `faint`, whose first crossing is 2.9 s into its session | 594; 511 | 670; 733 |

| Count error, 48 replays with the controller | Before | After |
| --- | --- | --- |
| Mean of 19 cameras | 18.39% | 18.43% |
| `pets`; `freeway`; `motorway`; `highway`; `approach` | 8.7%; 2.0%; 3.4%; 1.0%; 8.4% | 8.7%; 2.0%; 3.5%; 1.0%; 8.0% |
| `car_park`; `pairs`; `portrait` | 3.8%; 2.6%; 4.2% | The same |
| `bridge`; `shopfront`; `tram_stop`; `entrance` | 18.8%; 23.9%; 29.9%; 69.2% | 18.5%; 24.0%; 29.9%; 69.0% |
| `square`; `night_street`; `stroller` | 22.8%; 50.9%; 17.7% | 23.6%; 52.5%; 18.0% |
| ADL-Rundle-6; KITTI-17; ETH-Bahnhof; ETH-Sunnyday | 25.4%; 9.7%; 17.2%; 29.8% | 25.9%; 9.5%; 16.2%; 29.0% |

The differences have standard errors of up to 0.5 points. With a new session every 10 s, the counted crossings fell by 1.2% on `pets`, by up to 2.8% on
the other fixed cameras of `docs/accuracy.md`, by 8% on `night_street` and by 11% on `stroller`, which is not yet flagged in such short sessions.

In three alternating runs of `edge_stages.py` on a loaded machine, counts and reports took 1.40, 2.56 and 2.66 microseconds per frame before, and
1.83, 2.90 and 2.44 after. The counter alone, on the seven lines of `pets`, took 0.6 to 0.9 before and 0.8 to 1.8 after. Its state grew by 2.2 KB per camera.

## What remains

- The feed's track still jumps. Only the counts are corrected.
- Decoys can keep a jumping track's score high, or give a new track a velocity that agrees with its jump.
- A person who vanishes 0.6 s before a line is counted in about a quarter of the draws. The edge cannot tell that from an occlusion.
- `test_person_who_is_hidden_by_a_companion_is_counted_once_at_each_line` fails with `DPSPLIT_TEST_SEED=8`, with the same counts before and after.

## A flag for `square`

The mean score, the share of low scores and the track count of `square` lie within or next to the range of the accurate cameras. Overlap separates
it better: the share of the tracks' distance in which a box overlaps another by 30% of the smaller area.

| Cameras | Count error | Overlap | Time above 0.3, with a time constant of 30 s |
| --- | --- | --- | --- |
| Eight accurate ones | 1% to 10% | 0.00 to 0.26 | 0% to 5% |
| `pairs` | 3% | 0.40 | 100% |
| `square` | 24% | 0.37 | 93% |
| The five other inaccurate cameras of MOT15, which are flagged 32% to 93% of the time | 16% to 53% | 0.31 to 0.56 | 63% to 100% |

The cameras other than `square` put the threshold between 0.26 and 0.31. It is not in the product. All six positive cameras come from one dataset, no
camera was held out, and `pairs` is a false alarm. On procedural streets it predicts little: the 5 above the threshold have an error of 30%, and the
46 below it 23%. It would also need its own state, since a higher level, the remedy for `crowded`, does not help.
