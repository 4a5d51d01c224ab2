# Time table 3: the full fleet with compiled simulated devices

**The question, which one machine cannot answer.** In [the second table](time-table-2.md), slow simulator hosts set the fleet's figure, the feed refused queries, and a fault of the simulator violated P5. With devices that run on their events' times, do 40,000 cameras on the same 96 edge cores have 99% on time and no violation, for at most 120 core-hours? One machine cannot hold 1,000 full devices beside 600,000 frames/s.

**The rehearsal,** at ae8ff20d, put 1,120 cameras on one host of 8 cores, and their servers on another. The device host was 48% busy, at 65 microseconds per precomputed frame and 4.7 ms per full one, so the run gets 36 such hosts.

## The first run

`examples/scenarios/full_fleet.toml` at commit 4a733b59, with its faults: 40,000 cameras at 15 frames/s for 660 s, 1,000 of them full processes. It had 66 shared AMD EPYC virtual machines behind software tunnels: 96 edge cores on 24 hosts, 22 cores for the other servers, and 288 for devices. It cost 136 core-hours, of which the 660 s took 74, the hosts' set-up and the first compilation about 37, and the end 22.

**No safety condition was violated, and 98.5% of all frames were on time.** Outside faults it was 98.6%, 99.2% in the median district and 95.5% in the worst. The goals are 99% and 98%.

| One frame, in ms | Median | 90% | Slowest 1% | Second table's median | Limit |
| --- | --- | --- | --- | --- | --- |
| From the capture to the release | 26 | 26.5 | 27.5 | 29 | 11 |
| On the network, in both directions | 47.5 | 57 | 86 | 50 | 42 |
| On the edge | 3.5 | 6.5 | 15.5 | 3.5 | 0.02 |
| **Capture to result** | **77** | **87** | **123** | **81** | **53** |

The limits are counted as in the second table.

| Phase | Half of the cameras | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First session, from the first device's start | 12.7 s | 20.7 s | 25.9 s | 5.2 s |
| First on-time frame, from the first capture | 0.2 s | 0.5 s | 2.2 s | 1.7 s |
| Upload, of the 1,500 invited; spread over the round on purpose | 311 s | 446 s | 486 s | 40 s |
| New version in use, from its commit; the approval took 13 s | 25 s | 33 s | 57 s | 24 s |
| A new standby, of the 3,637 cameras that lost a session with the killed edge | 2.0 s | 5.5 s | 7.2 s | 1.7 s |

| Cores, averaged over the run | Computing | Tunnels and other kernel work | Withheld by the hypervisor | On disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Edges, 96 | 20.2 in workers, 4.2 in control processes | 28 | 2.7 | 0.0 | 38 |
| Device hosts, 288 | 32 precomputed, 76 full | 36 | 8.2 | 0.2 | 132 |
| Other servers, 22 | Store 2.6, feed 2.3, accountants 1.0, coordinators 0.2 | 1.5 | 0.4 | 0.2 | 14 |

An edge took 41 microseconds per frame, a precomputed device 54, and a full one 5.1 ms. The fleet opened 64,000 sessions.

### Why the last ones were last

Of the 6.0 million frames that were not on time, 2.6 million timed out, 2.4 million were skipped by the simulator, and 0.9 million had no edge, nearly all in the partition.

- **The largest district's host saturated its network, and took more load.** Its processor was 44% idle, so the edge advertised spare capacity and served up to 77,000 frames/s, where its district has 71,000. Every few seconds 5 to 25% of its frames were lost, and its network's p99 was above 500 ms. The rule for a slow host looks at the median device for 2 s without a break, and never fired. When other events left it 55,000 frames/s, the district had 100%. We had taken this case as shown, by a model in which a slow host is steadily slow.
- **The simulator still stalls.** A process handles new sessions and faults in the interpreter, 6.0 million frames in all, and one stood still for 3.9 s. The worst device host had 87.8% with three idle cores; the median one had 99.2%.
- **The new version's downloads pushed that host over.** Its district fell to 78% for 10 s, and the fleet opened 8,300 sessions. We first blamed cameras that leave "an edge that does not supply the version", but the logs date all of those to the start: edges reset a part of the first downloads, and each reset caused a move.
- **The partitioned cameras** needed 19 s after their return, against L1's 10 s.
- **The feed fell behind again,** although its benchmark now changes sessions. Each copy was one process at 1.15 cores, with 24,400 crossings a second and the new counts of tracks. The services refused 2,137 queries, missed 0.35% of the watched releases, and needed 90 s after the load. Every count was stored rightly.

## The second run

**The question.** Does an edge now shed the load that its host's network cannot carry, do four partitions keep the feed current, and do partitioned cameras return within 10 s? The run is the same scenario at commit 54ae23fa, on new hosts: the same 96 edge cores, 24 for the other servers, and 272 for devices. It cost 111 core-hours, because the servers compiled while the device hosts started, and the feed needed no time to catch up. The hypervisor withheld four times as much as in the first run, so the two runs do not isolate any one change. [The edges' cases](edge-cases.md), [the compiled links](compiled-links.md) and [the partitions](count-partitions.md) have what was measured by itself.

**Outside faults, 99.05% of all frames were on time, and 98.07% in the worst district.** That meets the goals of 99% and 98% by a hair, in one run. With faults it was 98.7%. No safety condition was violated.

| One frame, in ms | Median | 90% | Slowest 1% | Limit |
| --- | --- | --- | --- | --- |
| From the capture to the release | 26 | 26.5 | 28 | 11 |
| On the network, in both directions | 47 | 57 | 82 | 42 |
| On the edge | 3.5 | 5.5 | 17.5 | 0.02 |
| **Capture to result** | **76** | **88** | **119** | **53** |

| Phase | Half of the cameras | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First session, from the first device's start | 14.9 s | 26.8 s | 40.2 s | 13.4 s |
| First on-time frame, from the first capture | 0.2 s | 0.2 s | 4.4 s | 4.2 s |
| Upload, of the 1,500 invited | 305 s | 447 s | 486 s | 39 s |
| New version in use, from its commit; the approval took 5 s | 19 s | 27 s | 39 s | 12 s |
| A new standby, of the 4,051 cameras that lost a session with the killed edge | 1.9 s | 5.5 s | 7.3 s | 1.8 s |

| Cores, averaged over the run | Computing | Tunnels and other kernel work | Withheld by the hypervisor | On disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Edges, 96 | 17.6 in workers, 5.5 in control processes | 22 | 10.5 | 0.0 | 37 |
| Device hosts, 272 | 28 precomputed, 75 full | 28 | 32 | 0.2 | 106 |
| Other servers, 24 | Feed 3.5, store 2.7, accountants 1.1, coordinators 0.2 | 1.8 | 2.4 | 0.2 | 12 |

| | Second table | First run | Second run | Goal |
| --- | --- | --- | --- | --- |
| On time outside faults: all; the worst district | 98.3%; 94.2% | 98.6%; 95.5% | 99.05%; 98.07% | 99%; 98% |
| An edge's own processes, in microseconds per frame | 40 | 41 | 39 | 30 |
| A precomputed device, in microseconds per frame | 243 | 54 | 48 | 40 |
| Frames that the simulator skipped | 0.3% | 0.6% | 0.6% | |
| Late results of full devices, in 10,000 | 27 | 20 | 110 | |
| Sessions opened | 65,000 | 64,000 | 88,000 | |
| Queries that the feed refused | 4,133 | 2,137 | 0 | 0 |
| Recovery of the partitioned cameras | 16 s | 19 s | 2 s | 10 s |
| The longest time without offloading while an edge worked (L5) | 4.7 s | 29 s | 25 s | 10 s |
| Core-hours | 239 | 136 | 111 | 120 |

### Why the last ones were last

Of the 5.0 million frames that were not on time, 2.2 million were skipped by the simulator, 1.4 million timed out, and 1.1 million had no edge, most of them in the partition.

- **Slow edge hosts shed their load.** The largest district's host lost 2.2 of its 8 cores to the hypervisor. Its edge went from 67,000 frames/s to 22,000 within 150 s, and the district had 98.6%. The worst district's host lost 2.6 of 5 cores, and served 3,600 frames/s. Both edges probably shed more than they had to, and those moves are a likely part of the additional sessions. No host is excluded from any figure.
- **Slow device hosts.** The median one had 99.6%, and the worst 92.1%, with 1.5 cores withheld. Dense processes now outrank full devices, which is the likely reason for the full devices' later results, together with the hypervisor.
- **L5 is missed in both runs, and we do not know why.** The report names neither the device nor the time. A skipped frame counts towards that wait, so a starved simulator process would do it, and so would a fault of the link.

### What stands in the way

1. The simulator's skipped frames are now the largest loss. Sessions, moves and renewals run in the interpreter, in processes of 400 devices.
2. An edge takes 39 microseconds here and 11 to 19 on an idle host. Its control process has 9 of them, up from 7 with four times the feed services to answer.
3. The 140 cores of the sizing page were not run. The edges' cores were 39% idle, and what saturated was one host's tunnel, which more cores do not help.
