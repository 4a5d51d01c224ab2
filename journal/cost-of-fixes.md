# What the fixes cost on the frame path

Release 0.3 (bbe796b) and a later commit ran alternately, three times each, on an idle machine with 32 AMD EPYC cores. Cells give the median and the range.

| Measurement | Commit | Release 0.3 | With the fixes |
| --- | --- | --- | --- |
| `benchmarks/edge_stages.py`, µs per frame | 89024f1 | 15.2 (14.3 to 15.5) | 14.6 (14.2 to 16.0) |
| Of that, counts and reports | 89024f1 | 1.82 (1.65 to 1.83) | 1.92 (1.91 to 2.27) |
| `benchmarks/edge_stages.py`, µs per frame | 7213ceb | 13.3 (13.2 to 13.5) | 12.7 (12.5 to 13.2) |
| Of that, counts and reports | 7213ceb | 1.49 (1.49 to 1.76) | 1.66 (1.58 to 1.92) |
| `benchmarks/edge_stages.py`, µs per frame | aea33d1 | 13.9 (11.8 to 14.3) | 13.6 (13.3 to 15.3) |
| Of that, counts and reports | aea33d1 | 1.61 (1.26 to 1.62) | 2.19 (1.79 to 2.47) |
| `benchmarks.device_cost`, 30 s, camera process, ms per frame | 4d1c588 | 15.7 (14.7 to 15.8) | 15.3 (13.5 to 17.9) |
| Link process, ms per frame | 4d1c588 | 1.75 (1.47 to 1.91) | 1.69 (1.51 to 2.26) |
| Camera process, MiB | 4d1c588 | 174 (173 to 176) | 180 (177 to 181) |
| Camera process, ms per frame | daf34ac | 15.9 (13.5 to 16.3) | 16.8 (16.3 to 19.0) |
| Link process, ms per frame | daf34ac | 1.83 (1.59 to 1.86) | 1.70 (1.69 to 2.18) |
| Camera process, MiB | daf34ac | 173 (172 to 173) | 178 (177 to 179) |
| `benchmarks/edge_stages.py`, µs per frame | 54525dd | 14.1 (13.3 to 15.4) | 13.1 (12.9 to 14.8) |
| Of that, counts and reports | 54525dd | 1.58 (1.42 to 1.89) | 1.80 (1.77 to 2.03) |
| Camera process, ms per frame | 54525dd | 14.4 (13.6 to 16.2) | 15.6 (14.6 to 17.2) |
| Link process, ms per frame | 54525dd | 1.58 (1.42 to 1.68) | 1.55 (1.47 to 1.75) |
| Camera process, MiB | 54525dd | 172 (171 to 177) | 177 (177 to 179) |

The counts' stage (14 to 36% more) and the camera's memory are higher in the last measurements. So is the camera's median CPU time, by 5 and 8%, although the ranges touch or overlap. Every run offloaded all 450 frames.

The first two rows precede the changes to the tracker (bugs 222 to 225 and 845). A repeat on 4d1c588 gave no figure, because it was pinned to one core, on which the benchmark's parallel set-up exceeded its limit of 200 s.

The larger costs are not CPU time: see [bug 862](bugs/bug-862-round-trip.md) and [bug 863](bugs/bug-863-slow-board-counts.md).
