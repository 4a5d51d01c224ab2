# Time table 4: the full fleet on the sizing page's cores

**The question, which one machine cannot answer.** [The third table](time-table-3.md) missed L5 for an unknown reason, and never ran the cores that `docs/sizing.md` advises. With those cores, the replay and the compiled state machine, does the worst district have 99% with its faults, and what are the longest waits?

The run was `full_fleet.toml` at commit b7c5345a, on 65 shared AMD EPYC virtual machines: 140 edge cores, 28 for the other servers, and 280 for devices. It cost 137 core-hours.

**It was worse than the run on 96 cores: 96.8% outside faults, and 95.7% in the worst district.** With faults the worst district had 93.4%, against a goal of 99%. L5 was met, at 8.4 s, and 99.97% of the watched time was observed. Three replayed releases of starved full devices stated a wrong time, which violates P2. A preemption between two clock reads had looked like a suspension; d2c7e118 corrects that, and [the two later large runs](large-runs.md#the-large-runs) had no such violation.

| One frame, in ms | Median | 90% | Slowest 1% | Third table's slowest 1% | Limit |
| --- | --- | --- | --- | --- | --- |
| From the capture to the release | 26 | 26.5 | 28 | 28 | 11 |
| On the network, in both directions | 49.5 | 66.5 | 127.5 | 82 | 42 |
| On the edge | 3.5 | 5.5 | 20.5 | 17.5 | 0.02 |
| **Capture to result** | **78** | **98** | **146** | **119** | **53** |

The limits are counted as in [the second table](time-table-2.md).

| Phase | Half of the cameras | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First session, from the first device's start | 10.0 s | 16.1 s | 22.6 s | 6.5 s |
| First on-time frame, from the first capture | 0.2 s | 0.2 s | 6.4 s | 6.2 s |
| Upload, of the 1,500 invited | 301 s | 446 s | 485 s | 39 s |
| New version in use, from its commit | 20 s | 28 s | 57 s | 29 s |
| A new standby, after the killed edge | 3.1 s | 5.9 s | 7.3 s | 1.4 s |

| Cores, averaged over the run | Computing | Tunnels and other kernel work | Withheld by the hypervisor | On disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Edges, 140 | 24.0 in workers and replays, 5.3 in control processes | 23 | 23.7 | 0.0 | 60 |
| Device hosts, 280 | 36 precomputed, 74 full | 30 | 37.5 | 0.1 | 98 |
| Other servers, 28 | Feed 3.6, store 2.6, accountants 1.2, coordinators 0.2 | 1.9 | 3.7 | 0.3 | 15 |

## Why the last ones were last

Of the 13.1 million frames that were not on time, 6.9 million timed out, 4.8 million were skipped by the simulator, and 1.2 million had no edge, most of them in the partition.

- **Five of the 35 device hosts had 78 to 94%,** and the hypervisor withheld 1.7 to 3.3 of each one's 8 cores. They hold more than half of the loss. The median host had 98.6%, against 99.6% in the third table, so they do not explain all of it.
- **The edges lost twice as much to the hypervisor,** and two hosts over half of their cores at one time. 47,000 of the 77,000 sessions were opened at edges that offered capacity. [A stall lowered a worker's capacity](large-runs.md#a-second-look) in this commit; the correction came after it.
- **Of the 20 longest waits,** 19 were on the two slowest device hosts. So a starved simulator can account for the third table's L5, but that run has no record to confirm it.
- **A frame cost more:** 49.5 microseconds on an edge, against 39, and 62 on a precomputed device, against 48. This run cannot tell the code's share from the hosts'. The next section does.

## The code, or the hosts?

We ran the third table's source (3b655f57) and the present one (8e99dbae) alternately on one quiet machine of 32 AMD EPYC cores, three times each: 6,000 precomputed cameras at 15 frames/s for 45 s, on four edges, without faults.

| | 3b655f57 | 8e99dbae |
| --- | --- | --- |
| Frames on time, of 4,050,000 | All, in each run | All, in each run |
| An edge's microseconds per frame | 30.5, 28.9, 30.2 | 31.1, 30.1, 28.7 |
| An edge's p99, in ms | 11.5, 8.5, 8.5 | 10.5, 10.5, 10.5 |
| A precomputed device's microseconds per frame | 35.3, 31.2, 32.7 | **51.7, 47.6, 45.1** |
| Sessions opened | 550, 415, 467 | 1, 0, 0 |

So a healthy edge costs what it did, and **the simulated device costs 46% more.** We did not bisect that between [the compiled state machine](compiled-state-machine.md) and the replay's queue. It leaves a starved host of cameras less room, and may be a part of the lower share above. This load saturates neither commit, and has no replays, so it does not compare them on a starved edge.
