# Time table 2: the full fleet with slots, datagram sessions and the compiled worker

**The question, which one machine cannot answer.** Do 40,000 cameras at 15 frames/s on 96 edge cores offload 99% of their frames on time, does lateness still add sessions, and what is the next limit? One machine carries about 100,000 simulated frames/s, a sixth of the load. A rehearsal on two hosts comes first, and gives the size of the device hosts.

**The rehearsal** put 800 cameras on one host of 8 cores, which saturated: 324 microseconds per precomputed frame and 13.9 ms per full one. We sized the run at 500 cameras per host from that. It proved generous, since full devices then chose the small network, and half of the device hosts' CPU stayed idle.

## The run

One run of `examples/scenarios/full_fleet.toml` at commit 46a032ca, with its faults: 40,000 cameras at 15 frames/s for 660 s, 1,000 of them full processes. It had 110 shared AMD EPYC virtual machines behind software tunnels: 96 edge cores on 24 hosts, 31 cores for the other servers, and 640 for devices. It cost 239 core-hours, against a goal of 120 and [the first table's](time-table-1.md) 350. The hosts are not those of that run, and the hypervisor withheld 7 of the edges' cores, against 12.

**98.1% of all frames were on time, against 46%.** Outside faults it was 98.3%, 98.7% in the median district and 94.2% in the worst. The goals are 99% and 98%.

| One frame, in ms | Median | 90% | Slowest 1% | First table | Limit | The limit counts |
| --- | --- | --- | --- | --- | --- | --- |
| From the capture to the release | 29 | 31 | 46 | 56 | 11 | A keyframe's transfer, decoding and the network. A real camera waits 26. |
| On the network, in both directions | 50 | 61 | 108 | 70 | 42 | The scenario's 30 to 50 ms, and 2 ms between hosts |
| On the edge | 3.5 | 5.5 | 17.5 | 13 | 0.02 | The work for one frame |
| **Capture to result** | **81** | **94** | **150** | **148** | **53** | |

This table covers all devices; the first one's first and last rows covered the full ones, whose mean here was 80 ms.

| Phase | Half of the cameras | 90% | The last | Long tail |
| --- | --- | --- | --- | --- |
| First session, from the first device's start | 10.9 s | 17.3 s | 21.2 s | 3.9 s |
| First on-time frame, from the first capture | 0.2 s | 0.4 s | 3.6 s | 3.2 s |
| Upload, of the 1,500 invited; spread over the round on purpose | 306 s | 452 s | 483 s | 31 s |
| New version in use, from its commit, 3 s after the round's close | 37 s | Not reached in 57 s | | |
| A new standby, of the 3,752 cameras that lost a session with the killed edge | 1.8 s | 6.2 s | 8.1 s | 1.9 s |

| Cores, averaged over the run | Computing | Tunnels and other kernel work | Withheld by the hypervisor | On disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Edges, 96 | 19.8 in workers, 3.9 in control processes | 20 | 6.7 | 0.0 | 45 |
| Device hosts, 640 | 142 precomputed, 97 full | 43 | 45 | 0.3 | 313 |
| Other servers, 31 | Store 2.7, feed 2.4, accountants 1.0, coordinators 0.2 | 1.4 | 1.5 | 0.2 | 22 |

| Per frame | Now | First table | Goal | Floor |
| --- | --- | --- | --- | --- |
| An edge's own processes, in microseconds | 40 | 74 | 30 | 12 |
| A precomputed device, in microseconds | 243 | About 1,000 with the full ones; now 400 | 40 | |
| Sessions opened in the run | 65,000 | 558,000 | | |
| Uploads sent again | 0 | 6,514 | | |

Edges' processes waited for a core for 6 cores' time, and devices' for 41.

## Why the last ones were last

- **Slow device hosts.** The median one had 99.7% on time, and the best 99.9%. The three worst had 64%, 71% and 86%, and lost 3.2, 3.1 and 2.0 of their 8 cores to the hypervisor. Eight of the 80 hold 68% of the lost frames, and a host's loss correlates with its steal time at 0.82. A simulated camera's wait for its core counts as latency, which no edge can repair. None is excluded from any figure.
- **Slow edge hosts shed load.** One that lost 1.4 of its 3 cores served 8,200 frames/s of its district's 17,300, and that district had 98.1%. The largest district's edge served 45,000 of 71,000, and its district had 97.8%, against 34%.
- **The worst district,** at 94.2%, had the longest network tail, 164 ms at p99. Its edge shed 39% of its load. The report does not say which device hosts carry a district, so we cannot tell its edge's part from theirs.
- **Lateness adds little load,** but 0.15 sessions per camera and minute is above the 0.1 for an overload. That includes the faults and the first 30 s, with 8,300.
- **A slow edge is left more slowly.** 95% of the cameras had left the edge with half its CPU after 7.2 s. The old rules took under 2 s in earlier runs, and caused the storm. A killed edge's cameras moved within 0.4 s.
- **The partitioned cameras** needed 16 s to recover, against L1's 10 s. Their backoff after 80 s without any server is the likely cause; we did not confirm it.
- **The feed services** each ran at 1.2 cores, and refused 4,133 queries. They stored all 16.1 million crossings rightly, and answered after the run.

## The violation

P5 failed for 5 of the 1,000 full devices, whose releases left 3 to 10 ms before the simulated wait from some frame on. We read three of their histories: every release was sent, and the wait had stepped down, once or twice. Two successive releases' decoys had imitated a request for a shorter wait, which the design expects rarely. A real camera then asks for the longer wait again. The simulated device makes no request, so it never undid one. No pixel was involved, and the checker was right: those devices waited less than a real one. The simulated device now follows no request. The run was not repeated with that fix, and the other 31 safety conditions held.

## What stands in the way

1. The measurement itself: until simulated devices run on their events' times, or cost far less, the slowest device hosts set the fleet's figure.
2. The feed services, at one process each.
3. On the edges, the tunnels cost almost as much as the product, whose 40 microseconds compare with 16 to 28 on an idle host.
