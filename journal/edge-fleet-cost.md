# What an edge's frame costs in a fleet

## Problem

A frame cost 82 microseconds in a simulated fleet, and about 31 in `edge_capacity.py`. We wrote `benchmarks/edge_district.py` to find what a district of 4,700 cameras saturates first. Figures here are from a Zen 5 virtual machine with a load average of 20 to 60, on busy streets.

## Causes

We measured each cause by itself, and not on the fleet's machines. So they do not add up to 82.

| Cause | Microseconds per frame |
| --- | --- |
| Other load on the machine | The same head took 15 or 28 from one minute to the next. |
| [Cameras that skip frames](edge-overload.md), as those of a saturated simulator do | The head took up to 2.6 times as long. |
| Small batches | A worker took 32 with batches of 300, 41 with 100, and 65 with 20. A worker at 6,000 frames/s has 120, and fewer if 1% of its sessions have little time left. |
| Lines, zones and 32 watched cameras | 6 of a worker's 60 |
| The control process | It took 20% of a core, which is 2.8 at 15 frames/s. |

The workers saturate first. The control process's steady work follows the number of cameras, and not their rate. An upload costs it about 7 ms, of which the norm proof has half, so it accepts 110 to 150 a second. A round invites at most 1,500 devices by default, and spreads them over minutes. We left that path as it was.

## Changes

| Change | Gain by itself |
| --- | --- |
| Prefetch the next session's tracks, candidates and regions, and each track's history | 3 to 6% of the head |
| The same, with every cache line that a record overlaps. NumPy aligns to 16 bytes, so a history entry spans three lines. | 19.3 to 14.8 microseconds in the medians of 12 runs beside the old code on one core. Replies are identical. |
| A higher threshold of the garbage collector, cached camera names, and plainer loops in the report builder | The control process fell from 20% of a core to 14%. |
| Workers build the liveness records | Not timed. It removed the control process's table of streams. |
| A larger send buffer for a worker's answers | Not timed. A large answer had blocked the worker until the control process read it. |
| The capacity estimate takes a batch's fixed cost as 20 frames, instead of 10 | Not timed. We measured 25 to 40 frames with cold caches. |

A shorter batch interval would cut a reply's latency, but half the interval costs about 10% more CPU. We kept 20 ms.

## Size

The aim was 500 fewer lines in `edge/` and `tracking/`, and we missed it: they grew from 6,185 to 6,230. One generator replaced 13 loops over bit sets, at the same speed, and a mask replaced a copy of the frames. The prefetching and the gap rule's own file added more than that. What remains is either the filter or a protection with a test.

## Comparison with earlier releases

`docs/performance.md` has the figures. Four searches ran side by side, each limited to 440 s. In the first run of the new code the host was contended: three searches exceeded the limit, and one ended with a refused connection. In the third, both searches on uneven traffic exceeded it. We kept no log of them, and did not diagnose either. The district and stage benchmarks followed the searches, so they ran only in the second run. In a local run, 4673525's checker reported wrong replies in an overload, and none at the rate that it held.
