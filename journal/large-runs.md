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
