# Steps towards the full fleet with precomputed devices

## 2,500 devices at 15 frames/s on 13 hosts

The three failures, 30 s rounds, counting on, and 95% precomputed devices. There were three edge hosts and six device hosts of 8 cores, three store hosts of 2, and one of 4 for the coordinators, the helper and the feed service. All were AMD EPYC virtual machines with VNNI, whose traffic passed through software tunnels. One run, with provisional weights.

| Figure | Measured |
| --- | --- |
| Violations, crashes | None, in 4,571,767 frames |
| Versions | 5, of 1,475 to 1,623 devices |
| Skipped by the simulator | 19% |
| Offloaded on time outside faults, worst district | 71% |
| Late results | 9% |
| 95% of the dead edge's devices offloading again | 11.8 s |
| Sampled answered releases that entered the feed | 126,178 of 126,178, none twice |
| Device CPU per captured frame, rounds and full devices included | 1.13 ms |
| Edge CPU per release | 0.52 ms |

The device hosts were saturated from the start, so the rates measure the simulator. The guess behind their size, 0.3 ms per frame, left out cold caches, the tunnels and five rounds in 150 s. The edges' cost is twice that of release 0.1.0 in a fleet (0.2 to 0.25 ms): the fixed head is larger, every frame is tracked, and most simulated streets are busy. At these costs the full fleet needs about 700 device cores and 310 edge cores before any margin, so no larger step was run.

The run also found a fault. The feed service dropped 24 parts of edges' reports, because a summary held a negative number.

## Steps at 15 frames/s with 97.5% precomputed devices

Hosts had 8 cores, and each device host about 320 devices. One run each.

| Step | Worst district | Late | Edge ms per release | Finding |
| --- | --- | --- | --- | --- |
| 1,667 devices, one edge, 8 workers | 95.5% | 1.5% | 0.24 | Only 62% of watched frames reached the observer: a report silently dropped frames beyond 256 KiB. One host had a quarter more devices than the others. |
| 5,000 devices, four edges, 7 workers each, three failures | 97.9% | 0.11% | 0.27 | Failover took 4.8 s with three surviving edges. |
| 40,000 devices at 1 frame/s | 59%, then 99.5% | | | [The accountants were starved](accountant-renewals.md). |
| The full fleet at 2ca9815 | 93.4% | 0.35% | 0.21 | See below, and `docs/scale.md`. |

**Run 1.** The feed service answered none of the 124 final queries, so every device host ended with an error before its check. The
histories were complete, and the checker ran on them afterwards, without the observer's queries. F1 and the query half of F2 are
therefore unchecked. Queries whose callers had timed out stayed in an unbounded queue, and each stored row took the interpreter lock
again. Both were changed before run 2, where the stored crossings were 3 s old at 81 s. The service's main thread still uses a whole
core with little Python work; its switch interval of 0.1 ms is the likely cause. L1 was 15 s, after the partition, whose devices had
lost their leases, and L3 was 93.7%.

**Run 2** offloaded 98.1 to 99.8% from 11 s to 460 s. From the accountant's and the store's faults it fell to 91%, and at 546 s to
31.6%. It was back at 98% at 651 s. One accountant's host showed 40 to 55% of steal time. A device host was lost, so the run could not
end, and it has no report. The budget allowed no third run.

Both runs had a fault that could crash a worker after a gap in a camera's releases. The simulator did not count workers' crashes
then. Run 1 has three unexplained bursts of 2,000 to 3,700 `edge_unreachable` frames, which may be such crashes.

**The 7,400 timeouts of 0.1 during an accountant's outage** were very probably the version download. In the step with 5,000 devices
the two were apart. Timeouts per 10 s were 468 to 1,483 during the outage, and up to 9,097 during the download. In run 1 they were
77,000 to 100,000 per 20 s during the outage, as before it, and 184,000 during the download. Downloads still cost about 1% of the
frames for a minute, through handshakes on the edges' hosts and file writes in shared device processes.

## With the decoy release

The aim was `full_fleet.toml` twice on at most 96 edge cores, and the control plane's faults with 40,000 devices. Neither has a result.

| Step, at 3fa369a | Result |
| --- | --- |
| 4,000 devices on eight hosts, four edges with 14 cores | No violation. Worst district 88.6%, 2.3% late, failover of 941 devices in 0.3 s, F1 100%. An edge frame took 82 microseconds and a simulated one 0.84 ms. Reply 0.77, tracks 0.88, cyclist recall 0.84. |
| Power losses on seven machines with 440 devices: a host of store, accountant and feed service; an edge; half of the devices; all three store hosts | No violation, 14 versions, F1 100%. D5 was 68% and L5 12.5 s, on saturated device hosts. |
| The full fleet on 172 hosts, at 0b954ed | No report |

We had guessed that a host of 8 cores would carry 500 devices. It saturated, so the full fleet needs about 100 device hosts, or 300
core-hours for a run. Those hosts were then started about 20 minutes before their command, which wasted about 440 core-hours. The
machine time ran out ten minutes into the run. Start the hosts and the run together.

A frame costs an edge 82 microseconds in the fleet and about 31 in `edge_capacity.py`. The fleet's figure includes counting, live views,
uploads and the simulator's recorder, and its workers ran far below capacity, where batches are small. We did not separate these.

`three_failures.toml` with 90% precomputed devices ran once on one 32-core machine at a9029fd. Its worst district offloaded 93.9% outside
faults, against 51% earlier on a machine without VNNI, so the gain is not the code's alone. L3 was 93.5%, 1.2% of the results were late, and
the dead edge's devices moved in 1.0 s. The devices took 21 of the 32 cores, with 250 full ones among them.
