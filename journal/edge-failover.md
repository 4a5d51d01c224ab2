# Standby sessions, hedging and slow edges

## Problem

At 8aa761b a device opened its next session only after the first had timed out, and it left an edge only if that edge asked it to or served
nothing. Both failures were reproduced on one machine: 120 devices on the faulty edge and 20 on each of two others, round trips of 20 to 80 ms, five
shared cores, one run each. `stop` is SIGSTOP, which sends no ICMP error. `limit_cpu` stops the edge for 100 ms of every 200.

| Fault | Code | District on time in seconds 1, 2, 3 and 12 | Move at p95 | Frames lost at p95 |
| --- | --- | --- | --- | --- |
| `stop` | 8aa761b | 0, 37, 96, 97% (96% before the fault) | 2.0 s | |
| | This code without a standby | 0, 45, 100, 100% | 1.79 s | 27 |
| | Standby alone | 76, 100, 100, 100% | 0.38 s | 6 |
| | Standby and hedging | 91, 100, 100, 100% | 0.36 s | 2 |
| `limit_cpu` | 8aa761b | 41, 61, 56, 44% | 14 of 120 moved | 137 |
| | The edge's request alone, half of its devices at a time | 73, 67, 83, 99% | 94% moved in 12 s | 48 |
| | The device's comparison alone | 94, 99.6, 99.7, 99.8% | 3.75 s | 2 |
| | Both | 94, 100, 99.8, 100% | 4.74 s | 2 |

These runs did not count the frame that is in flight when the fault starts, so they lost up to one more. We noticed because every run was 99.65% on
time "before" the fault. docs/performance.md has the corrected benchmark with 1,700 devices. There 8aa761b, without any network delay, needed 2.07, 2.20
and 2.07 s, and the other districts fell to 97.5 to 98.6%, against 100% now.

## Decisions

**Ownership is disjoint by construction.** The design let two edges believe that they own a release, and left it to the feed service to store each
sequence once. The device knows better: a release carries the session's epoch only to the session that gets it first, and every hedge or later
transmission to another session has epoch 0. The feed service's overlap check remains as a second barrier.

**Disjoint sequences are not enough.** Two filters place one crossing some frames apart. So the new edge's counter sees no hedged frame, and starts
0.25 s after the takeover. A test moves the takeover across a crossing, frame by frame, and finds no double count.

**Missing counts.** Summaries of 5 s would have lost up to 5 s with a dead edge, so a worker summarises every second. In a simulation with a paused edge, the
four sampled cameras of its district had 57 observed seconds, and those of the other district 59.

**A takeover needs evidence from both sides.** Silence alone is also what a device sees in a tunnel, or after a pause of its own process. The standby
must have answered at least 75 ms earlier, while the primary has ignored two further probes.

**A slow edge is measured with real releases.** Heartbeats would not show a full queue of releases, and a hedge also saves the frame. Each release earns
0.005 hedges, up to 40, so hedging cannot exceed 0.5% in the long run. That also limits the rate of moves.

**An edge notices stalls without load.** An edge that all devices have left misses no deadline, and would take them back. A worker therefore wakes every
20 ms, and counts the iterations in which it was kept from running.

**An outage moves nobody.** An edge without accountants used to ask its devices to move, because it could not tell its own partition from an outage.
Edges now relay the fleet statement to each other, so that reason is gone.

## What failed

- Hedging as soon as one reply was overdue sent 1.4% of the traffic to the standby at 1% packet loss, and 3.3% at 3%: each lost packet caused a hedge
  and a probe. Now the retry must be overdue too, and a pending hedge replaces the probe. Both cases are under 1%.
- After 1 s without any network, the rule "ten unanswered releases close a session" promoted a standby that was just as silent. It now applies only without a standby.
- Asking half of a stalling worker's devices at a time took 11 s to reach 99%. A device that has left counts as present for 2 s, and hides the others. All are now asked at once,
  as far as the other edges have spare capacity.
- In a run of 70 s with two edges, 2 of 100 devices moved twice, and one lost 32 frames. Asked to move, a device opened a session with its standby's edge, which ended the
  standby there just as it took over. A move to that edge now promotes the standby. In the next run of 60 s, all 150 devices moved once, and none lost over 4 frames.
- The first model of a throttled edge lost no frame at all, because 200 ms is exactly three frame intervals.
- A worker's feed output was dropped if it came more than 1.5 s late, with its crossings, while later summaries still claimed that time. Late answers are now kept.

## A planned stop

An edge that got SIGTERM exited at once, so a restart cost what a crash costs. It now keeps serving, and its replies carry `EDGE_STOPPING`. The existing request to move did not fit: it asks an accountant for the list of edges, and needs a new handshake unless it picks the standby's edge. Promoting the standby at once did not fit either, because in a rolling restart that session may have ended up to 10 s earlier. The device therefore probes it first.

`benchmarks/edge_failover.py --fault terminate --device-counts 200 50 --worker-counts 1 1` ran old and new alternately, three times each, at a load average of 9 to 29.

| Version | On time in the first second | Most frames that a device lost |
| --- | --- | --- |
| Exit at once | 98.8%, 99.2%, 98.5% | 2, 2, 2 |
| Handover | 100% in all three | 0, 0, 0 |

On loopback, the old edge's closed port answers with an ICMP error at once, which flatters it. The first three runs of the handover lost up to 2 frames per device. That was the benchmark's fault: it models the round trip by delaying a send, and dropped a delayed datagram whose session had been replaced meanwhile. Both rows use the corrected benchmark.
