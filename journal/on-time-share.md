# The share of frames on time

## Problem

Behind a slow link, 99% of a camera's results were local, while `status` exited 0 and the page said "Offloading". Every server was healthy, and every release reached the feed. Only the camera knows whether a reply arrived in time, and part of what it knows depends on the pixels.

## What depends on the pixels

| Reason for a local result | Depends on | Leaves as |
| --- | --- | --- |
| A late or lost reply, a refusal, a backoff | The times of slots and replies | A counter in the header |
| A long wait of the slot | The schedule, which follows noised requests | That counter |
| The link's own timer is 135 ms late | Visible already, as an absent release | That counter |
| The frame misses its slot | The pixels | The reserved cell, which existed |
| The small network | The pixels | The cell of a slow board, which existed |
| The camera's process writes a timely reply too late | The pixels | Nothing, so the share can be too high |

The counters change only at the end of a window, like `late_percent`. The timing audit has them as a feature; its long runs were not repeated. The edge removes the decoys from the reserved cell: (cell - q) / ((1 - g)(1 - q)). Without that, a healthy district would show about 99.8%, below the target. With it, 300 simulated cameras showed 99.96 to 100%, and one healthy real camera 99.73 to 100%.

## Options

| Option | Result |
| --- | --- |
| Derive it from `late_percent` and `round_trip_ms` | Not built. It has no cause, omits the slots of a backoff (10% of the local frames in the overload below), and weights a stall by the releases that survive it. |
| A control message every 5 s | Not built. Each one is an event for the worker's Python. |
| Four counters in every header, 8 bytes | Built. It broke the limit of 480 bytes per frame by 6. |
| One counter per header, selected by the sequence, 2 bytes | Chosen. It needs no bit packing, and a loss only delays it. |

The device attributes each late reply, since it has all three times. The board's allowance is 46 ms and not the design's 25, because a short round trip lets the wait grow by itself.

A moving average would raise an alert for one stall of 3 s, which is 14% of the window. Three late intervals of four need a fault of over 10 s.

## Real camera

`python -m benchmarks.late_alerts --video vtest.avi --duration-s 50`, with two cores of a machine whose load average was 21 to 44. The truth is the last 22 s of the device's own results, a window that differs from the reported one by up to 5 s. Every stage that was run is listed.

| Stage | Alert, after | Reported | True | `status` |
| --- | --- | --- | --- | --- |
| 40 ms, twice | None | 99.7, 100% | 100, 100% | 0 |
| 120 ms | None | 96.9% | 94.8% | 0 |
| 126 ms | None | 90.8% | 89.3% | 1 |
| 140 ms, three times | `slow_link`, 8 (after 126 ms), 21, 20 s | 0% | 0% | 1 |
| 600 ms | `slow_link`, 20 s | 0% | 0% | 1 |
| The worker runs 20 ms of 200, three times | `slow_edge`, 20 s each | 48, 44, 58% | 50, 47, 53% | 1 |
| 20% of a core | `slow_board`, 29 s | 100% | 99.4% | 0 |
| 10% of a core | `late_frames`, 13 s; `slow_board` lasted from the stage before | 14.6% | 0.6% | 1 |
| The same | `slow_board`, 4 s; `late_frames`, 44 s | 17.1% | 20.6% | 1 |
| The same | `slow_board`, 3 s | 96.0% | 93.6% | 0 |
| 6% of a core | `late_frames`, 19 s | 0% | 0% | **0** |

No stage raised another cause's alert. At 6% the board could not decode the stream, and gave 57 results in 22 s. Probably too few of the district's intervals had a frame; a district with a second camera has frames in all. That stage also showed the network as `large`, since missed slots carry no cell of a slow board. It is now unknown while a quarter of the slots are missed.

## A fleet

300 simulated cameras on two edges raised none of the three alerts in 100 s, which included the kill and the return of an edge. With 3% of a core for each worker, both districts were late within about 15 s, and all cameras had `slow_edge` within about 25 s. The edges counted 141,385 local frames from the devices, all but 12 for the edge, where the history has 142,993. The rest had probably not been stated when their session ended.

## Cost

| Where | Added |
| --- | --- |
| A device | 2 bytes per release, and 0.8 microseconds to count a reply |
| A worker's compiled passes | Not measurable: `edge_stages.py` varied from 8 to 15 microseconds per frame with the machine's load. Reception, counts and reports were 0.40 to 0.43 of the head's time before, and 0.37 to 0.42 after. |
| A worker's update, for 850 cameras | 0.4 to 0.7 microseconds per camera and second |
| Each hop of the liveness | 13 bytes per 5 s, and 0.04 to 0.12 microseconds per camera and second |
| A feed service's table of 25,000 | Under 0.13 microseconds per camera and second; 0.3 while every camera has an alert |

`python -m benchmarks.timeliness_cost` gives the last three. By extrapolation, 400,000 cameras add about 0.3 cores to all workers together. The first pass in which 25,000 cameras all got an alert took 0.54 s.

At 400,000 cameras, the pass over the table took a quarter of each feed service. A pass now visits a quarter of a large table, which lowers the table's time with alerts on every camera from 1.3-1.7 to 0.6 microseconds per camera and second. An alert can be 3 s later. Moved cameras are visited in every pass, because an edge takes a missing alert as an acknowledgement.

## What remains

- Frames without a session are in no share. A fleet that cannot open sessions is `silent` and fires `ManyCamerasStopped`, but `status` passes: the servers cannot tell it from a fleet that is switched off.
- A camera whose sessions last under 15 s, or that has under 0.6 frames/s, gets no alert of its own.
- A datagram that an edge's kernel drops counts for the link.
- A hedge's timely reply counts as its first edge's late one.
