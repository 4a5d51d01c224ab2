# Time table 5: the full fleet, and what its hosts allow

**The question, which one machine cannot answer.** [The fourth table](time-table-4.md) had 96.8% on time, and the third 99.05%. How much of that loss is the hosts' and how much the code's? `benchmarks/host_stalls.py` now runs on every core beside the fleet, with real-time priority, and measures how long the hypervisor stops that core. The run is `full_fleet.toml` on the 96 edge cores of the first table.

## The first run

It ran commit 9b53d87b on 64 shared AMD EPYC virtual machines: 96 edge cores, 24 for the other servers, and 272 for devices, in equal shares. It cost 115 core-hours.

**No safety condition was violated. Outside faults 98.2% were on time, and 97.0% in the worst district,** against goals of 99% and 98%.

- **We had guessed wrongly that hosts stall.** The longest stop of a core was 22 ms on the median host, and 109 ms on the worst. Stops beyond the 70 ms that a frame can spare took 0.0001% of all cores' time.
- **Some hosts are slow instead, for the whole run.** Four of the 34 device hosts lost 2.2 to 2.9 of their 8 cores in slices of a few milliseconds, had under one core idle, and got 78 to 94%. They account for 1.4 of the 1.8 points that the fleet lost with its faults. Twenty-four hosts had 99.8% or more with the faults included, and about three idle cores each. Two others held the partitioned cameras.
- **A slow edge's host costs little.** One lost 2.3 of its 4 cores and passed its cameras on.

So the fleet's figure is mostly that of the simulator's slowest hosts, which is the case for spreading their work. The 1,000 full devices took 82 of those hosts' 116 busy cores.

## The second run

It ran release 0.4.0's source (70e97ed7) on new hosts of the same sizes, for 117 core-hours. Four hosts of cameras lost a core or more in a test of 10 s, and got half a share. None was left out.

**No safety condition was violated. Outside faults 98.8% were on time, which misses 99%, and 98.15% in the worst district, which meets 98%.** L1, L2, L3 and L5 were met. The hypervisor withheld 5% instead of 7%, so the two runs isolate no change.

| One frame, in ms: median, 90%, slowest 1% | First run | Second run | Limit |
| --- | --- | --- | --- |
| From the capture to the release | 26, 26.5, 28 | 26, 26.5, 27.5 | 11 |
| On the network, in both directions | 46.5, 57, 102 | 45.5, 53.5, 95.5 | 42 |
| On the edge | 3.5, 5.5, 16.5 | 3.5, 5.5, 13.5 | 0.02 |
| **Capture to result** | **76, 88, 136** | **74, 83, 127** | **53** |

The limits are counted as in [the second table](time-table-2.md).

| Phase: half of the cameras, 90%, the last | First run | Second run |
| --- | --- | --- |
| First session, from the first device's start | 13, 20, 28 s | 10, 15, 60 s |
| First on-time frame, from the first capture | 0.2, 0.2, 4.5 s | 0.2, 0.3, 1.9 s |
| Upload, spread over the round on purpose | 300, 448, 486 s | 309, 450, 483 s |
| New version in use; the run ends 57 s after its commit | 21 s, 29 s; 364 lacked it | 17 s, 26 s; 1,671 lacked it |
| A new standby, after the killed edge | 3.1, 5.9, 7.2 s | 1.9, 5.3, 7.2 s |

| Cores, first; second run | Computing | Tunnels and other kernel work | Withheld by the hypervisor | On disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Edges, 96 | 25; 25 | 24; 25 | 5.3; 2.9 | 0 | 37; 39 |
| Device hosts, 272 | 117; 92 | 34; 34 | 22; 16 | 0.1 | 96; 126 |
| Other servers, 24 | 7.6; 7.0 | 2.0; 1.5 | 0.9; 0.5 | 0.2 | 13; 15 |

| Microseconds per frame | First run | Second run | Goal |
| --- | --- | --- | --- |
| An edge | 43 | 41 | 30 |
| All servers | 56 | 53 | |
| A precomputed device | 58 | 42 | 40 |
| A full device | 5,500 | 4,500 | |

### Why the last ones were last, and what stands in the way

- **29 of the 34 hosts of cameras had 99.9%, with the faults included.** Two others held the partitioned cameras. The remaining three had 68, 91 and 94%. The first lost 4.7 of its 8 cores, and half a share was still too much for it. The other two lost only about one core each, so we suspect their tunnels, but did not measure those. The goal of 99.9% needs hosts that no other tenant shares.
- **The worst district cannot have 99% with the faults included.** The scenario cuts off 30% of it for 80 of 660 s, which alone costs 3.6 points.
- **An edge takes 41 microseconds here, and 30 on [a quiet machine](time-table-4.md#the-code-or-the-hosts).** Its control process is 7 of them.
