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
