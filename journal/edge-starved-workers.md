# Workers that lose most of their CPU

## Problem

[Two cases were missed](edge-overload-and-churn.md): a district at three times its edge's capacity, and all edges at 1.6 times theirs. Their scenarios leave a worker 15% of a core, which on the machines that we have is an overload of about four and six times. With 30%, they are what they describe.

## Measurements

`experiments/edge/run_starved_edges.sh` ran on 32 AMD EPYC cores, three times for each of 04b1ce39 and e3424ea9. The two do not differ here, so each cell has the range of six runs. None had a violation.

| `overload`, 16,000 frames/s for each of two edges, 15 s | 30% of a core | 15% |
| --- | --- | --- |
| On time in the first three seconds | 12 to 57, 29 to 65, 55 to 68% | 7 to 9, 0 to 25, 6 to 27% |
| On time in the fourth to the tenth | 57 to 78% | 19 to 33% |
| On-time frames/s per edge, over all 15 s | 9,500 to 11,100 | 3,500 to 4,300 |
| Neither a timely answer nor a refusal; the goal is 1% | 0.59 to 0.86% | 0.84 to 1.6% |
| Sessions per camera and minute; the goal is 0.1 | At most 0.011 | 0, and once 0.147 |
| On time in the second second after its end | 99.6 to 100% | 98.8 to 99.7% |

The highest rate that we saw a worker serve in one second at 30% was 12,600 frames/s. The mean is 75 to 88% of that. We did not measure the lower rate that it can hold, so **90% of the capacity is not shown.**

`benchmarks/edge_overload.py --cpu-fraction 0.2` on a shared Xeon, at the final commit, does not settle it either. Each cell is one run. The first series ran beside a simulation on the same cores, and the marked runs collapsed. Their worker may have had less than its share, but we did not record that. 9,000 and 15,000 ran afterwards.

| Offered frames/s | 6,000 | 8,000 | 9,000 | 10,000 | 12,000* | 14,000* | 15,000 | 17,000* |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| On time | 6,000 | 7,607 | 7,934 | 9,605 | 6,294 | 3,887 | 10,199; 10,162 | 1,972 |
| Neither a timely answer nor a refusal | 0 | 0.01% | 2.1% | 0.06% | 1.6% | 15% | 0.45; 0.94% | 52% |

**So a worker can still collapse** once refusals take most of its time.

`hot_district` at 30% had 56 to 68, 63 to 74, 88 to 95, 98.9 to 99.9 and 99.3 to 100% of the fleet's frames on time in its first five seconds. So it is at 99% after 3 s in five of the six runs. The edge kept 3,900 to 6,500 frames/s, which is about half of its capacity.

## The onset

At 15%, the first seconds are far below the later ones. Refusing 16,000 releases a second takes all of that worker's time, and a device ignores two refusals 0.25 s apart, which a stall can cause. Four refusals within 0.25 s now halve its rate at once.

| One edge, 600 cameras; three onsets each at 12% and 8% of a core; side by side on a saturated Xeon | Before | After |
| --- | --- | --- |
| On time in the first second | 54, 43, 10; 21, 12, 21% | 69, 82, 22; 25, 47, 17% |
| In the second | 62, 53, 19; 23, 23, 43% | 47, 66, 38; 24, 26, 30% |
| Neither a timely answer nor a refusal, in the whole run | 2.2; 2.9% | 1.7; 2.7% |

The gain is in the first second only, and the noise is about as large.

Dropping an expired datagram before its decryption would save most of a refusal's cost. But the device would then see silence, and hedge and search instead of backing off. Not built.

## A fleet's start

The last full fleet opened 21,000 sessions at offered edges in its first 20 s, most of them from 10 to 16 s, when its first grants were renewed. Its frames on time fell from 97% to 89% there. The edges' logs show them shedding at about half of their capacity.

All sessions had opened before the first frame, so workers had been filled to a third of their estimate of 45,000 frames/s. On those hosts they then carried about 20,000, and a worker verifies each renewed grant. So we take it that packed workers saturated beside idle ones; the logs have no figure per worker. A worker that has served nothing is now filled to a fifth. That can keep one more worker busy, at 1 to 2 microseconds per frame. No fleet has run with it yet.
