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

## The full fleet on 96 edge cores

All hosts were AMD EPYC virtual machines. Every figure is from one run. `docs/scale.md` has the two complete runs.

| Step | Result | Finding |
| --- | --- | --- |
| 5,925 devices, two edges | 84% in the worst district, and F2 violated | A crossing was stored twice. Handshakes took half of each control process. |
| 40,000 at 1 frame/s, control plane's faults | No frame without a grant; 45 s after a restart of all devices | Each device made 24 attempts at a session. |
| The restart again, with P-256 | 24 to 29 s | The accountants are now the limit. |
| 8,690 devices, 1,500 frames/s per process | 65%, 4.4% late | The largest edge's host had up to 50% of steal time. |
| The same with 750 per process, on a third more hosts | 89%, 0.8% late | Three device hosts with steal time skipped 16 to 39%. |
| The full fleet for 150 s | 67%, and 13 violations of F2 | Six crossings were stored twice by both services, and one service answered below the other. |
| 6,900 devices on six edges of 3 cores | 89%, but 99.8% after 45 s | 354 takeovers on a host of 314 devices |
| The same with the new takeover score | 93%, and over 99% after 24 s | 24 takeovers |
| The same at 1100a42, on other hosts | 98.5% at once, then 99.0 to 99.8% | The machine time ended before its report. |

**Handshakes.** Debian 12's Python cannot select X25519, and the code then kept the host's list, which began with P-384. A server spent 4.07 ms
per handshake, and 1.15 ms with P-256. Every earlier benchmark had used another Python. The attempts at all 24 edges after 3 s of silence still
multiply the load of a start, and were left alone.

**Two double counts.** A person whose track ends beside another's crosses with that companion. The first fix cleared this state when the hidden
track returned, and we took it for the whole cause. The full fleet then showed the rest: a track that returned after the companion's crossing
crossed again. The checker sees only the cases that fall in one frame. The companion's crossing now marks the hidden path. A person who returns
under a new track, away from the companion, can still be counted twice.

**A lower count.** A saturated feed service answered once its wait for the edges had timed out. It now refuses if it has a peer. The price is that
a service which copies a large fleet's hour refuses for a minute or two. Merging the peer's answer into each query would avoid that, and was not built.

**Takeovers that sustained an overload.** A standby took over after a net three deadlines that only it met, and its count never fell below zero.
Between two equally overloaded edges, that random walk reaches three by chance. Each takeover costs up to three handshakes, on hosts without a
spare core. The table gives the share of 60 modelled devices that moved within 15 s, with stalls of 140 ms.

| Threshold, weight of a standby's miss, floor | Both miss 10% | 30% | 50% | Median time when only the primary misses 30% |
| --- | --- | --- | --- | --- |
| 3, -1, 0 | 95% | 98% | 92% | 0.9 s |
| 5, -3, 0 | 70% | 62% | 55% | 1.3 s |
| 6, -3, 0 | 42% | 45% | 28% | 1.5 s |
| 6, -3, -12 (chosen) | 25% | 13% | 5% | 1.5 s |
| 8, -3, -12 | 12% | 10% | 2% | 2.1 s |

Returns to the home edge came in one burst 20 s later, and are now spread over 20 s. Both changes were measured only together.

**The start.** We guessed that page faults in the tracker's state caused the loss of the first seconds, and touch a session's pages when it opens.
The step after that change lost as much, so the gain is not shown. The last step lost nothing at its start, which points to the hosts.

**The largest district.** Its host's tunnel ran at 0.93 of a core, and its edge reported spare capacity and a p99 queue time near 30 ms, while
the district lost 20 to 50% of its frames for nine minutes. The hedges had been spent in the first 20 s, and refill at one per 13 s. A device
without hedges now asks to move after 450 releases with over 10% missed. A window of 150 was rejected: the fleet's start would have moved
every device at once. Counting repeated releases as the edge's misses was rejected too, because lossy camera links would mark every edge as slow.

On the 24 edge hosts together, 62 to 66 cores were busy, of which the tunnel's own process took 11, and the hypervisor withheld 4 to 6 more. On 64 of
125 device hosts, and on 39 of 100, fewer than 1 in 10,000 results of full devices were late. Downloads are spread over a tenth of a round, so
7,000 to 8,600 devices had not loaded the version when the runs ended, about 50 s after its approval.

A complete run takes 17 minutes from the start of the machines, or 320 core-hours. An interruption left the hosts idle for 7 minutes after the
first run, which is why the second had fewer device hosts. The remaining machine time allowed no run on the later code.

## One machine again

`three_failures.toml` with 90% precomputed devices offloaded 62% of its eligible frames, and 59% in the worst district outside faults. 311fa27 then
offloaded 57% and 73% on the same machine, so the fall from the 93.9% above is mostly the machine's. Both runs saturated its 32 cores.
