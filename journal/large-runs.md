# The limits of one deployment: 120,000 and 400,000 cameras

## A first look at 400,000

**The question, which one machine cannot answer.** What breaks first when 400,000 cameras enrol, start and take part in a round in one deployment? Their processes need 180 GB. The start, the control plane and the counts depend on the number of cameras and hardly on their frame rate, so 1 frame/s and about 300 cores suffice.

That run was `national_fleet.toml` at commit 9138e5bf, with 12 accountants, 60 edges of one worker on 12 hosts, and 20,000 cameras on each of 20 hosts. It had 330 shared AMD EPYC cores, and cost 55 core-hours. **It never reached time 0.** We stopped it 230 s after the cameras' start.

| Step | Result |
| --- | --- |
| Enrolment and lines of 400,000 cameras, from 20 hosts at once | About 70 s |
| Grants | 99.8% of one host's cameras had one after 140 s, with 1.6 logged timeouts each. |
| Sessions | A storm that did not clear. Every edge's control process and every device host stayed saturated. |

| Process | Where its samples were |
| --- | --- |
| An edge's control process | 34% datagram calls, 16% the first boot's TLS, and 10 to 13% liveness for 32 feed services, although no frame had been sent. Its socket's buffer of 4 MB stayed full, and each host dropped 1,700 datagrams a second. |
| A process of 400 cameras | Half in the search for an edge. The host had 20,000 sockets open, one per attempt, and ran out of ports. |
| An accountant | 41% datagram calls, and 11% scans of all accounts for the feed services |
| The store | One member's supervisor at 95% of a core while another was at 38%. An idle etcd took 0.7 cores, for the polls of 110 servers. |

We had expected the accountants to be the limit, since [the known limits](control-plane.md) were theirs. They were slow, but they finished. The edges did not, because lateness added load in three ways:

1. A server drops requests that have waited for 0.5 s, so each exchange succeeded by chance. A session needs several in a row, and each was sent again every second.
2. A camera whose edge was slow asked others too, and gave up sessions that had just opened. One host logged 37,600 takeovers and 53,600 failed first sessions.
3. The simulator started 64 cameras per process, which is 3,200 per host and ten seconds of its CPU. It then read timely replies too late.

The third was the simulator's fault, and its remedy is harder on the product. A limit on unfinished starts waits for slow servers, which real cameras do not. A process now starts cameras for as long as its own event loop keeps up (`simulation/start_pacer.py`).

| 4,800 cameras and their servers on three shared cores, one run each | 99% have a session | Logged problems |
| --- | --- | --- |
| 64 unfinished starts per process | 45 s | 2,776 |
| A lag of at most 20 ms | 60 s | 86 |
| **A lag of at most 60 ms** | 43 s | 29 |

## A second look

**The question.** With [stateless probes and one handshake at a time](edge-search.md), shared scans and 16 accountants, do 400,000 cameras start, and what breaks next? And do 120,000 survive the hard traffic at 3 frames/s, before we pay for 15?

These two runs shared 376 cores, from which the hypervisor withheld up to 60% per host. They cost 240 core-hours, 45 of them for a start that failed on a port in use while we watched another host.

**400,000 cameras, at commit 039771cd, started without a storm.** Half had a session after 55 s and 90% after 118 s; four slow hosts made the last wait 269 s. But only 42% of the frames were on time, at 1 frame/s. We had sized the cluster by frames, and what saturated it was the work per camera.

| Process | Cores | Largest parts |
| --- | --- | --- |
| 60 edges | 78 | Datagram calls, mostly **replay permits**: 35% of a control process |
| 22 hosts of cameras | 131 | Batches that scan idle cameras, renewals, and a poll of 60 times a second while a camera waits |
| 32 feed services | 21 | A pass over all cameras' alerts: 25% |
| 16 accountants | 8 | 13,000 renewals a second, because every grant was young |
| Store | 7 | |

The replay had been built that hour, and it broke the rule that lateness adds no load: each late camera asked for a permit. The checker also found 29 replayed crossings that were dated 1 to 2 s late. No small test had shown either.

**120,000 cameras at 3 frames/s, at 4bd5161c, survived every fault, but slowly.** They started at 99.5%.

| Event | Result | Cause |
| --- | --- | --- |
| No fault | A decay to 93%, with 550,000 sessions at offered edges in the run | After one stall, a worker took the rate that it had served for its capacity, and edges passed cameras around. |
| A quarter of the edges fail, and a depot starts | 95% of their cameras had moved after 1.8 s. The fleet stayed at 97 to 99%. | |
| A new version | 72 to 80% for 20 s | Downloads were spread over only 12 s of a round of 120. |
| A third returns from a partition | 98% after 55 s; the last camera after 47 s | That churn and a version's downloads, on the same control processes |
| Everything restarts | 98% after 56 s | The store needed 27 s, and six accountants 30 s more. |
| Violations | 6, all of the replay | Four crossings were dated into the previous minute, and two releases stated a wrong time. |

## The large runs

**The question.** With those faults corrected, do 120,000 cameras at 15 frames/s meet their goals under the hard traffic, and do 400,000 at 5 frames/s? Both send about 2 million frames/s, which at 135 microseconds per simulated frame and 85 on an edge's host, tunnels included, needs about 1,000 cores.

Both ran on the same 154 shared AMD EPYC virtual machines with 1,008 cores: 424 for 80 edges, 496 for 62 hosts of cameras, 48 for 32 feed services, 18 for the store, 16 for the accountants and 6 for the coordinators. Together they cost 535 core-hours. Each is one run, and no machine can run an older commit at this size, so neither isolates a change. **Both missed their goals.**

| | `hard_traffic.toml`, at ea79ddce | `national_fleet.toml`, at ad62cef3 |
| --- | --- | --- |
| Cameras, and frames/s each | 120,000 at 15 | 400,000 at 5 |
| On time before the first fault; the goal is 99% | 92.1% | 90.1% |
| On time "outside faults", which includes a restart's tail after 10 s: all; the worst district | 82.1%; 78.8% | 72.6%; 69.0% |
| Violations | None | 13 of F2 |
| Rounds committed | 2; the third fell into the outage | 2 |
| Crossings/s; refused queries | 58,000; 26 | 46,000; 49 |
| Servers' microseconds per answered frame: edges; feed; the others | 64; 13; 4 | 74; 18; 6 |
| Their sum, over that of [40,000 at 15 frames/s](time-table-4.md); the goal is 1.3 | 1.31 | 1.57, at a third of the frames per camera |
| `dpsplit status`, three calls; the goal is 5 s | | 6.9, 4.9 and 4.6 s |

The 13 violations were replayed crossings of the run's first 1.4 s. A replay may date a crossing up to 3 s early, a simulation's clock starts at 0, and the report counted such a time from minute -1 while it stored minute 0. That is corrected and has a test, but the run was not repeated.

| One frame, in ms: median, 90%, slowest 1% | 120,000 | 400,000 | Limit |
| --- | --- | --- | --- |
| From the capture to the release | 26, 26.5, 26.5 | 26.5, 26.5, 26.5 | 11 |
| On the network, in both directions | 53, 87.5, 235 | 54.5, 94.5, 280 | 42 |
| On the edge | 3.5, 6.5, 26.5 | 3.5, 7.5, 38.5 | 0.02 |
| **Capture to result**, which a local result ends at 146 | **79, 114, 146** | **80, 120, 146** | **53** |

| Phase: half of the cameras, 90%, the last | 120,000 | 400,000 |
| --- | --- | --- |
| First session, from the first device's start | 17, 23, 34 s | Not measured: 45 hosts joined four minutes late |
| First on-time frame, from the first capture | 0.2, 0.2, 8.5 s | 0.3, 0.8, 44 s |
| Upload, in a round of 120 s | 67, 90, 104 s | 61, 95, 120 s |
| New version in use, from its commit | 27 s, 60 s, not within the run | 59 s; the restart and the end came before 90% |

| Cores, 120,000; 400,000 | Computing | Tunnels and other kernel work | Withheld by the hypervisor | On disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Edges, 424 | 92; 111, of which 46 in control processes | 74; 82 | 55; 61 | 0.2 | 197; 165 |
| Device hosts, 496 | 161; 209 | 63; 64 | 68; 62 | 0.4 | 199; 159 |
| Feed, 48 | 19; 26 | 2; 3 | 6; 4 | 0.3 | 21; 14 |
| Store and accountants, 34 | 5; 9 | 2; 2 | 5; 6 | 0.3 | 21; 16 |

### The hard traffic

The fleet never had 98%, so no recovery reached that goal. These are the times until it had its earlier 90 to 93% again.

| Fault | Result | At 3 frames/s, before the corrections |
| --- | --- | --- |
| An edge in a crash loop | 95% of its cameras left within 0.8 s, and none was there at the next two crashes. | About 2,100 were there at each. |
| An edge with 100 ms more delay | 95% had left after 11.6 s. | 13.5 s |
| One copy of the counts is wiped | No count was lost, and the frames showed no effect that we could separate. | |
| 20 of 80 edges fail, and 8,000 cameras power on | One second at 84%. 95% had moved after 1.7 s, and 99% had a standby after 8 s. | 1.8 s |
| A new version | 3 to 4 points lower for 20 s | 20 to 25 points |
| A third returns after 45 s, with its queues | 6 s | 55 s |
| Everything restarts | The first grant came 30 s after the servers' start, and the fleet was back after 46 s. | 56 s |
| Sessions at offered edges | 89,000 | 550,000 |

`crowds_in_phase.toml` was not run at this size, for want of budget, and the restart was by SIGKILL, which keeps the page cache.

### Why the last ones were last

- **Starved hosts of cameras.** In one sample of the 120,000, 46 of the 62 hosts had at least 98% on time, and ten had 47 to 88%. Those ten were losing 13 to 56% of their cores to the hypervisor. The longest waits, of over 60 s in both runs, were on one or two such hosts. A real camera has its own CPU, but we exclude no host.
- **Starved hosts of edges.** In that sample, nine of the 80 were losing over 40%. They shed load, and their cameras' timeouts are the likely reason that good hosts had 99% and not 99.9%.

### What stands in the way

1. **The hosts.** The hypervisor withheld 13% on average, and half of some machines. The frames' CPU time is not the limit: 39 to 46% of the edges' cores were idle.
2. **A restart of 400,000 cameras took over 80 s,** against a goal of 60: 49% were on time when the run ended. We had given the 16 accountants only 16 virtual cores, on two hosts that also ran their tunnels. One lost 40% of its cores, and the other was 95% busy. About 250,000 cameras got a session in 83 s, which is 3,000 a second, where [eight quiet cores](large-control-plane.md) open 10,300. One host's cameras logged seven timeouts each. We had no profile of that minute, so we do not know how much went to calls whose callers had left.
3. **A store whose three members all stop** needs 27 s at 120,000 accounts and 65 s at 400,000, since it opens etcd four times to compare disks. No camera can start meanwhile.
4. **An edge's control process is one thread,** and takes about 115 microseconds per camera and second at any frame rate. That is 0.57 cores for 5,000 cameras, so an edge ends at about 7,000, however many workers it has.
5. **Every feed service talks to every edge.** With 80 edges, the feed took twice as much per frame for 120,000 cameras as for 40,000. One call per edge and feed host is not built.
6. **62 enrolments at once overloaded the store,** and 45 of them failed; repeating them succeeded. The simulator now lets twelve hosts enrol at a time, which no large run has used yet.

## The second large runs

**The question.** The first ones left six obstacles, and each has had a remedy since: a cheaper simulated device and control process, a store that opens each disk once, accountants that defer calls, and enrolments that wait. With those, and with cameras spread by each host's measured speed, do 120,000 cameras reach 99%, and do 400,000 restart within 60 s? `crowds_in_phase.toml` runs for the first time. No single machine holds any of the three.

They ran on 172 shared AMD EPYC virtual machines with 1,104 cores: 400 for 80 edges, 576 for 72 hosts of cameras, 64 for 32 feed services, 32 for the accountants, 24 for the store and 8 for the coordinators. Ten hosts of cameras lost a core or more in a test of 10 s, and got half a share. No host was left out, and the edges were placed without that test. The runs cost 745 core-hours.

**The hypervisor withheld 5%, against 13% before, and the cameras and accountants had more cores. So these runs do not measure the code's gain.** [The control process](edge-control-process.md), [the simulated frame](simulated-frame-cost.md) and [the restart](fleet-restart.md) each have their own comparison.

**The first run of 120,000 has no check.** Its live figures were like those below. At its end, 63 hosts read the store's members directly, were refused by the new limit on bulk calls, and failed. The rehearsal had only one such host. We corrected that read and repeated the run, which took the budget of `crowds_in_phase.toml`. That scenario has therefore still not run.

| | `hard_traffic.toml`, at 55181b87 | `national_fleet.toml`, at 34d2e3d6 with that correction |
| --- | --- | --- |
| Cameras, and frames/s each | 120,000 at 15 | 400,000 at 5 |
| On time before the first fault: all; the worst district | **99.8%**; 97.3% | **98.1%**; 96.2%, with a new version |
| "Outside faults", which includes a restart's tail after 10 s: all; the worst district. The goal is 99%. | 97.6%; 96.1% | 94.3%; 92.1% |
| Violations | None | None |
| Rounds | 2 committed; 1 aborted in the outage | 2 committed |
| Crossings/s; refused queries | 62,000; none | 56,000; 43 |
| Servers' microseconds per answered frame: edges; feed; the others | 53; 10; 4 | 60; 14; 5 |
| Their sum, over the 56 of [40,000 cameras](time-table-5.md#the-first-run); the goal is 1.3 | 1.20 | 1.42, at a third of the frames per camera |
| `dpsplit status`, four calls; the goal is 5 s | | 2.8 to 3.2 s |

Neither scenario watches single releases, so F1 was not measured.

| One frame, in ms: median, 90%, slowest 1% | 120,000 | 400,000 | Limit |
| --- | --- | --- | --- |
| From the capture to the release | 26.5, 26.5, 26.5 | 26.5, 26.5, 26.5 | 11 |
| On the network, in both directions | 48, 57.5, 88 | 50, 62.5, 143.5 | 42 |
| On the edge | 3.5, 5.5, 14.5 | 3.5, 6.5, 25.5 | 0.02 |
| **Capture to result** | **75, 87, 130** | **79, 94, 146** | **53** |

| Phase: half of the cameras, 90%, the last | 120,000 | 400,000 |
| --- | --- | --- |
| The first session ever, with the statement's and the model's download | 13, 18, 33 s | 45, 68, 89 s |
| First on-time frame, from the first capture | 0.2, 0.2, 0.6 s | 0.2, 0.3, 3.8 s |
| Upload, in a round of 120 s | 64, 89, 120 s | 67, 110, 119 s |
| New version in use, from its commit | 22 s, 40 s, not within the run | 36 s; the restart and the end came before 90% |

| Cores, 120,000; 400,000 | Computing | Tunnels and other kernel work | Withheld by the hypervisor | On disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Edges, 400 | 82; 110, of which 40 in control processes | 95; 108 | 18; 23 | 0.1; 0.2 | 196; 151 |
| Device hosts, 576 | 128; 161 | 93; 101 | 33; 35 | 0.2; 0.3 | 313; 273 |
| Feed, 64 | 16; 26 | 3; 3 | 2; 4 | 0.2; 0.3 | 43; 31 |
| Store and accountants, 56 | 6; 8 | 3; 4 | 2; 2 | 0.2; 0.3 | 46; 42 |

| Fault; the goal is 98% on time within 10 s | Result | In the first large runs |
| --- | --- | --- |
| An edge in a crash loop, one with 100 ms more delay, and a wiped copy of the counts | 95% had left each edge after 0.3 s. The worst ten seconds had 99.1%. | 0.8 and 11.6 s |
| 20 of 80 edges fail | 98% after 4 s | Never 98% |
| 8,000 cameras power on meanwhile, and a new version spreads | **Missed:** 94% at worst, and 98% after 17 s | Never 98% |
| A third returns after 45 s, with its queues | 98% after 5 s | Never 98% |
| Everything restarts | **Missed:** 98% 23 s after the servers' start, of which 9 s pass before the first frame | 46 s, to 92% |
| 400,000 cameras restart; the goal is 60 s | 98% after 37 s | 49% after 80 s |

### Why the last ones were last, and what stands in the way

1. **One host of cameras in each run.** It had 68% and 60%, where the median host had 88% and 94% with the outages included. After the restart of everything, 1,427 cameras waited for over 10 s, and the four longest waits, of 85 s, were on that host. Those cameras had sessions, at several edges in turn, but stayed in `starting`. Moving on like that is what a camera does when a download fails. We did not keep that host's logs, and **do not know whether its tunnel or the product is at fault.** The fleet stayed at 98.7% afterwards.
2. **A new version.** Each download is a TLS connection to an edge's control process, which is one thread. For 20 s it takes 400,000 cameras from 99% to 92 to 94%, and edges open 70,000 sessions to pass cameras on. Downloads belong in a process of their own, or in the sessions' datagrams.
3. **The work per camera.** Control processes took 99 microseconds per camera and second, against 115, although their benchmark gained 40%. They are a third of the edges' time at 5 frames/s, which is why the ratio of 1.3 is missed.
4. **15 frames/s for 400,000** needs about 1,400 edge cores and as many for the cameras. A cluster may have 2,048.
5. **The store's start** is the 9 s before the first frame, and the accountants' rate the other 14.
