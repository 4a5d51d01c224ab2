# An edge whose host stalls, and a slow network

## Problem

In the large runs, good device hosts had 99% of their frames on time and not 99.9%. In the run of 120,000 cameras, the median edge held 1% of its releases for over 24 ms, and six of the 40 that we examined for over 42 ms. None of the rules moved all cameras off such an edge:

| Rule | Why not |
| --- | --- |
| A device's trial | It needs over 10% of late frames. |
| A stalling worker | It needs eight stalls of 60 ms within 3 s. |
| A worker that misses deadlines | It needs 2% in three consecutive seconds. |
| The host's limit | It compares the mean of what devices state. Starved device hosts put 7 points into every edge's mean, and it stops at the median edge's load. |

## Options

| Option | Verdict |
| --- | --- |
| Hedge an overdue release at once | The wait and the hedge take two round trips and their margins, of 120 ms. That fits only below about 45 ms, and the timeouts grow on just the edges that stall. A standby also has no tracks, so its reply is worse than the local result. Not built. |
| Send every release of a suspect edge to both | It doubles those cameras' load for a few percent of their frames. Not built. |
| Shed by how late a worker wakes up | Built first, since an idle worker can measure it too. A probe on the cluster then found almost no long stall: a bad host loses 30 to 63% in slices of a few milliseconds, which add up within one pass. Removed. |
| **Shed by the share of releases that have waited 40 ms, compared with the median edge's** | Chosen. It needs nothing new from the workers, and one number in the listing. |

An edge sheds while its share, averaged over 20 s, is above 0.75% plus twice the median edge's. A second counts as at most 5%, so one episode moves nothing, and the seconds of an overload do not count. An emptied edge measures nothing, so its share decays over 150 s instead. That and the delay after an excess bound how often cameras return to a host that is still bad. With fewer than four edges, the rule is off.

## Results

`experiments/edge/stall_one_edge.py 300 110 PERIOD_MS` stops the worker of one of five real edges for 110 ms at a time. Each row is one run on a saturated machine, and none had a violation.

| Period | The rule | The fleet's frames on time, by 5 s | That edge's frames/s | Sessions |
| --- | --- | --- | --- | --- |
| 2.5 s | Off | 99.64 to 99.68% throughout | 900 | 0 |
| | On | 99.61, 99.65, 99.81, 99.84, 99.95, 99.99, 100, 100% | 0 after 30 s | 60, one per camera |
| 1 s | Off | 99.1, 99.4, 99.6, 99.8, 98.6, 99.3, 99.8, 99.8% | 100 to 200 after 20 s, by the rule for missed deadlines | 79 |
| | On | 99.0, 99.2, 99.6, 99.8, 99.9, 100, 100, 100% | 0 after 27 s | 60 |

| `benchmarks/link_policy.py`, 40 cameras on five edges, 120 s | Off | On |
| --- | --- | --- |
| `one_edge_pauses`, for 40% of the time and the others for 10%: its district's frames on time | 97.5% | 99.5% |
| `all_edges_pause` for 40%: on time; sessions | 97.9%; none | The same |

In the first version an emptied edge forgot its stalls within 20 s, and the model's cameras went back twice in two minutes. We have not run the rule on the cluster's hosts.

## A slow network

An edge with 100 ms more delay took 11.6 s to lose 95% of its cameras, and the model had taken under 9. The model reproduced it once a sixth of its cameras were late by themselves, as on a starved host: **those never left,** since a late reply of the standby lost the trial even if the primary's was far later. Such a reply now wins a point if it is 70 ms earlier.

| `benchmarks/link_policy.py`, one seed | Before | After |
| --- | --- | --- |
| `slow_network`, 48 cameras: half, 95% and all have left after | 6.3 s, and not within 40 s | 6.3, 8.4 and 11.6 s |
| `half_late` and `fifth_late`, 60 cameras: sessions per camera and minute | | 0 and 0.017 |

With real processes, 600 cameras on four edges and 100 ms more delay to the largest, the fleet had 91.9, 97.4, 99.9 and 100% on time in the seventh to the tenth second (one run, in which the simulator skipped no frame).

## Bug 1210 stays open

Finding the only working edge of 96 within 10 s needs 12 probes a second from each camera. That is no more than its releases, but the first edge to return after an outage of 400,000 cameras would get 50,000 probes a second, and each simulated probe costs a task and a socket. A hint from the accountants would add 80,000 calls a second to the servers that already limit a cold start.
