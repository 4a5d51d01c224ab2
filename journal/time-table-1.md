# Time table 1: the full fleet at commit 2e39289c

The first table, measured before any of this round's changes to the camera, the sessions, the edges and the simulator. It chose their order: the waits first, then the load that lateness adds, then the cost per frame. Later runs have their own `time-table-N.md`.

One run of `examples/scenarios/full_fleet.toml`: 40,000 cameras at 15 frames/s for 660 s, 1,000 of them full processes. It had 141 shared AMD Zen 3 virtual machines without VNNI: 96 edge cores on 24 hosts, 32 cores for the other servers, and 880 for devices. Their traffic passes through software tunnels, which took 26 of the edges' cores, more than in the two runs of `docs/scale.md`. So the difference from those runs' 91% and 94% is partly the hosts'. The run cost 350 core-hours.

**46% of the frames were offloaded on time**, between 28% and 63% in any 5 s, and 34% in the largest district. The edges answered 96% of the releases that were sent. Half of the answers came too late, and only 0.12% of the frames were refused explicitly. The simulator skipped 5%.

| One frame, in ms | Median | 90% | Slowest 1% | Limit | The limit counts |
| --- | --- | --- | --- | --- | --- |
| From the capture until the release is ready, on full devices | 23 | 38 | 60 | 11 | A keyframe's transfer, decoding and the network |
| Waiting for the tick and the release offset | 33 | 40 | 45 | 0 | |
| On the network, in both directions | 70 | 100 | Over 400 | 42 | The scenario's 30 to 50 ms, and 2 ms between hosts |
| On the edge | 13 | 40 | 90 | 0.02 | The work for one frame |
| **Capture to result, on full devices** | **148** | **168** | **189** | **53** | |

A real H.264 camera adds 67 ms, which the simulator omits. 43% of the full devices' results, local ones included, came after 150 ms: the fallback starts 5 ms before the deadline, and their hosts were busy.

| Phase | Half of the cameras | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First session, from the first process's start | 21 s | 30 s | 34 s | 4 s |
| First on-time frame, from the first capture | 0.1 s | 1.8 s | 40 s | 38 s |
| Upload, of the 1,500 invited; spread over the round on purpose | 310 s | 447 s | 484 s | 37 s |
| New version in use, from the round's close. The commit took 3 s, and the approval 11 more. | 46 s | Not reached in 60 s | | |

| Cores, averaged over the run | Computing | Tunnels | Withheld by the hypervisor | On disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Edges, 96 | 34 in workers, 9 in control processes | 26 | 12 | 0.0 | 13 |
| Device hosts, 880 | 615, or 1.0 ms per frame, full devices included | 61 | 34 | 0.4 | 158 |

The rest is other kernel work. Workers also waited for a core for three quarters as long as they ran. An edge took 74 microseconds per frame, against a floor of 12. On the small edges a worker took 0.42 cores, whether its edge served 8,000 or 16,000 frames/s.

## Why the last ones were last

- **Mostly they waited.** A precomputed device sends 60 ms after the capture, which leaves 85 ms for a network and an edge that took 83 at the median. If the phases are independent, a wait of 20 ms gives 88% on the same hosts, and 40 ms gives 75%. That estimate gives 47% for the actual wait.
- **Late cameras fled between equally slow edges.** After the start they opened 558,000 sessions, failed to open 132,000, asked accountants for the list of edges 266,000 times, and fetched the statement 203,000 times. The 1,500 uploads were sent 8,014 times. In one profile, half of a control process's time was TLS connections. Each accountant took 0.64 cores.
- **The largest district's host was the slowest.** The hypervisor withheld 27% of it, and its network took 119 ms at the median. It still got 53,000 frames/s, more than any other edge, since it cannot see that queue.
- **Three device hosts** lost 15 to 18% of their CPU to the hypervisor, and had 11 to 13% on time. The best had 65%.
- **Both feed services fell behind.** Each is one process, which ran at 1.15 cores, about a fifth of it in the simulator's canary scan, and wrote 830 MB in 12 minutes. Edges' liveness calls timed out. The services still refused count queries 180 s after the load had ended, so every device host exited with the empty message `error: `, and the run has no report.

The checks of each device host's own history ran afterwards, and found no violation on any of the 110. The fleet-wide checks, and those of counts, did not run.

## Method

A script on each host ran that host's share of the scenario, sampled `/proc/stat` and each process's `stat` and `schedstat` every 2 s, and reduced the recorded history to histograms. The figures above combine all hosts' results. A simulation's report now holds the same table.
