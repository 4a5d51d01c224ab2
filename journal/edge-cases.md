# The edges' hard cases, with real processes

[The second time table](time-table-2.md) left five slow recoveries unexplained, and most failure cases had run only [in a model](sessions-and-moves.md).

## The five recoveries

| In the full fleet | Cause | Change | Evidence |
| --- | --- | --- | --- |
| 16 s after a partition | We had guessed the backoff, which ends at 3 s. In fact each search was followed by a call to three silent accountants, and timeouts had raised each call's limit to 7 s. | That call runs beside the search. | A test on the virtual clock fails without the change. |
| A version reached half of the cameras after 37 s | Downloads were spread over 60 s on purpose. | 20 s, in which a district of 5,000 takes about half of its control process | Arithmetic only |
| 0.15 sessions per camera and minute | A move opened two: one at the target, which replaced the standby, and then a new standby. And a shared host's capacity varies by more than the margin between shedding and inviting. | The replaced standby stays open, and returns after the move. No camera returns within 2 minutes of an excess. | One session per move in the tests. The second cause is inferred: the run's report has no reasons for moves. |
| A slow edge was left after 7.2 s | One late probe ended a requested move, and the next trial waited 5 s per hedge. With 400 real devices, 7% were still there after 17 s. | Such a trial outlasts one loss. | The table below |
| A new standby after 8.1 s | A heartbeat every 5 s, 1.2 s to give up, and then a random delay of up to 1.5 s | The heartbeats' phases already spread these searches, so the delay is gone. | The table below |

Counting a long stall twice would name a slow worker after 0.8 s instead of 1.6. We built and removed it: it was not the tail's cause, and it would move cameras off hosts that are only noisy.

## What the next run of the full fleet showed

That run had the changes above. A slow edge's cameras were on time again after 2.9 s instead of 7.2, the last standby came after 7.2 s instead of 8.1, and 90% had the new version after 33 s. But two results were no better.

**The partitioned cameras took 19 s,** and the fleet opened 8,285 sessions in the 10 s after the partition. So our diagnosis had been incomplete. A searching camera had up to 24 attempts open, each retransmitting, and all of them succeeded when its link returned. With retransmissions added to the model, a camera opened nine sessions. A search that follows one without any answer now keeps two attempts, in a random order, and the model's cameras open at most four, with the standby and the return home. The price: if all edges but one are silent, a camera can take about 19 s to find it, where one pass took 4.

**The largest district had 95.5%.** Its edge's host lost 5 to 25% of the datagrams in bursts from about 70,000 frames/s, with idle cores, and the edge kept taking guests. No device was late for long enough to leave, and the median device stated no lateness in most seconds. An edge now compares its devices' *mean* with the median edge's, and sheds 15% while that stays a point higher (`edge/host_limit.py`). We had [rejected shedding for statements](sessions-and-moves.md#decisions), because a district with a bad network would be spread over the fleet for nothing. The limit therefore stops at the median edge's load. Replayed on that run's first 530 s, without the effect of the moves, the rule fires 48 times for that edge from second 28, 15 times for the next largest, and 10 times for the other 22 together.

At the first boot, the busiest edges' listeners reset model downloads, and at least 1,669 cameras left for other edges. We kept that: a camera without a model gains from the move.

## Lowering a real edge's capacity

One machine cannot generate three times a worker's capacity and leave room for the other edges. So the fault `limit_workers` stops the workers for most of every 10 ms. That is harder than the case that it stands for, since the worker must also discover its new capacity.

| Attempt | What happened |
| --- | --- |
| Stop the whole edge | The control process starved too, and planned no move for 4 s. |
| A thread of the simulator sends the signals | It waited for the interpreter's lock, and pauses reached 250 ms. A small program now sends them. |
| The estimate alone | It counts at most twice the CPU time, and averages 65,000 frames. The worker reported ten times its real capacity, and shed 5% of its cameras at a time. |
| Set the estimate from a queue that grows for 0.4 s | The estimate also sets the chunk size. Chunks shrank, their fixed cost grew, and the worker fell to 400 frames/s. |
| The same for the capacity only | A worker that runs in slices often empties its queue, so the measurement came after a second, or never. |
| The rate of a saturated worker that misses a tenth, over 0.3 s | Chosen. It limits the capacity and predicts waits for 5 s, and leaves the chunks alone. |

Workers now report every 0.25 s instead of 0.5, in the same message as the feed's command, and the plan follows each report. In the model, a hot district's first seconds went from 33, 62, 98% to 36, 88, 100%, with 290 cameras instead of 1,450.

## The table of cases

No quiet machine was available. **S** is three shared Xeon cores, with a few hundred cameras, at commits between the changes above. **L** is `experiments/edge/run_load_cases.sh` at fdf7a9af on a 32-core EPYC virtual machine whose host withheld 4 to 5 cores. There, several cases shared the machine, and most skipped 4 to 23% of their frames in the simulator, some even before their fault. Such a run shows only that no safety condition broke, and none did. Every cell is one run. Percentages are of all cameras' frames, by second.

| Case and goal | S | L | Verdict |
| --- | --- | --- | --- |
| One edge dies: at most 3 frames lost, others above 99% | 400 cameras: 2 frames; 100%; standbys after 6.8 s | 2,000: 69% before the fault | Met on S |
| Half of 24 die: 99% within 3 s, standbys within 10 s | | 2,400: 61, 77, 90, 98, 99.8%; 6.9 s; 1.4% skipped | 4 s, so missed; standbys met |
| Three times an edge's capacity: 99% within 3 s, edge not emptied | 600, at over seven times: 33, 24, 28, 48, 82, 100%; the edge kept 90 of 7,700 frames/s; 12% skipped. 800, near its capacity: 94% at least, and it kept 6,600 of 9,600. | 2,850: no recovery in 14 s, 11% skipped | Missed |
| All at 1.6 times: 90% of the capacity on time, under 1% late | 400: about 4,100 frames/s served and 3,160 on time; 12.6% late | The workers served only about 400 frames/s each, of 16,000 and of 9,700 | Missed |
| That overload: under 0.1 sessions per camera and minute, 99% within 3 s of its end | No session; 98, 100% | 0.007; 98% after 6 s | Met on S |
| Half of the replies late: the same | | 1,200: **0.70** sessions; 96, 100%; 18% skipped, and 71% late | Recovery met, sessions missed |
| 30% stall: others above 99% | [100% at loads of 40 to 59%, 96.8% at 70%](bugs/bug-1031-stalled-backlog.md) | 4,000: 56% before the fault | Met at moderate load |
| A slow host sheds its load | 300, with 65 ms more delay: 100% from the 12th second | 1,500: 87% before the fault | Met on S |
| The cellular trace: within 2 points | 240: 94.9% of 94.2% allowed | 1,200: 94.3% of 93.8% | Met |
| An address changes: at most 0.5 s | 400: 2 frames | 1,000: 18 frames, with 2% skipped at other times | Met on S |
| A partition ends: 10 s | 300: 1 s | 2,400 and 24 edges: 1 s, 153 sessions in the run for about 60 cameras | Met |

What we could not separate:

- **The overload from its emulation.** A worker with 0.5 to 1.5 ms of every 10 runs with cold caches, and deadlines pass while it is stopped. With a whole core, [an overload](edge-scheduling.md#result) left 0.02% of the releases without a timely answer or refusal. But a host that takes most of an edge's CPU is a real case, and we do badly in it. One suspect is that a saturated worker refuses an expired release as `DEADLINE`, which starts no backoff, even if it arrived in time.
- **The sessions under uniform delay from the simulator's lag.** Its processes were saturated, and a lag that hits one of two probes can win a trial. An earlier run with 600 cameras opened none.

## A cold start

A start made two calls to an accountant, with a commit each. An overloaded accountant had to answer both in a row, so most cameras finished near the end. A live camera's opening call now carries its first reservation. `benchmarks/control_plane.py restart`, with 5,000 devices and an eighth of a core per accountant, ran once before and once after, on a busy machine:

| Cameras with a grant after | 5 s | 10 s | 15 s | 20 s | 25 s |
| --- | --- | --- | --- | --- | --- |
| Two calls | 4% | 25% | 51% | 72% | 99.6% |
| One call | 33% | 78% | 88% | 97% | 100% |

The curve flattens at 10 s, which is when the first cameras renew their grants of 30 s. This benchmark spends at the cap, so that is the worst case. A call costs an accountant 0.18 ms to open and 0.04 ms for the grant's signature, and about as much again in Python.

At full size, with 40,000 devices and three accountants on SQLite, **the goal of 15 s is missed**: 43% had a grant after 15 s, and 82% after 25 s. That was one run on machine L, whose load generators lagged by up to 12 s, so it is a lower bound. The accountants answered 2,500 calls/s of 7,100. In the full fleet, before and after this change, the last first session came after 21 and 26 s; the simulator starts only 32 devices of a process at a time.

**The two TLS handshakes stay.** They fetch the fleet statement and the signed version, and a camera keeps both on its disk. So only a first boot makes them, or one after a new version, which needs the download anyway. The simulator's devices always boot for the first time. A datagram call that confirms unchanged weights would help only them, and a deployment that has never trained.

## The cost of a frame

`benchmarks/edge_latency.py` now also holds as many standby sessions as cameras. All figures are from a shared Xeon, on which the same run took 10 to 19 microseconds in the worker, depending on its neighbours.

| Microseconds per frame | Workers | Control process |
| --- | --- | --- |
| 2,400 cameras on one worker, quiet neighbours | 11.2 | 1.3 |
| 3,800 on one worker | 10.3 | 1.2 |
| 1,700 on an edge with three workers, which shared a core | 17.1 | 2.3 |
| 1,700 on two of three workers, under `perf` | 19.6 | 2.5 |
| 1,200 simulated cameras with two feed services, on three busy cores | 25 | 8 |
| The floor: system calls, cipher and a warm head | 10.2 | |

| Share of a worker, 1,700 cameras | Compiled code | Kernel | Python and NumPy | OpenSSL | libm and libc |
| --- | --- | --- | --- | --- | --- |
| | 53% | 21% | 13% | 8% | 5% |

The full fleet took 41, of which 7 in control processes, against a goal of 30. We found no change worth its price:

| Idea | Measurement or estimate |
| --- | --- |
| Store a session's history contiguously, in two pages instead of nine | The head took 8.8 microseconds with and without it, twice side by side on one core. It is bound by arithmetic: warm, it takes 7. |
| One compiled loop in place of the Python between six calls | At most the 13% above, of which the rare events are a third |
| Fill a worker to a half instead of a third | About 1.5 microseconds for each worker saved. But a host that slows by half would then overload, and the cores are idle anyway. |
| Longer batches | They would cut the same fixed cost, and spend the deadline. |
| The control process | Its profile is flat. Counts take 46%, as Python objects for each camera and second; HTTP takes about 25%, and the simulator's canary scan 8%. Rows of arrays from the worker to the report would save up to 3 microseconds, and are the next step. |

## Later runs

With real servers, an edge at 3.4 times its capacity kept 68% of it in use. In `overload`, with 15% of a core for each worker, 0.04 sessions opened per camera and minute, and 2% of the releases got no timely answer or refusal. [Performance](../docs/performance.md#failover) has those runs' shares on time.

`python benchmarks/link_policy.py` gave these on its virtual clock, with 24 modelled workers unless stated:

| Fault | On time in the first seconds | Also |
| --- | --- | --- |
| A district has three times its edge's capacity | 33, 65, 98, 100% of that district | The edge keeps 80% of its capacity in use. |
| All edges get 1.6 times their capacity | 68, 98.8, 100% after its end | No session opens. |
| A host's network passes 60% of its datagrams | 100% of that district from the eighth second | |
| A quarter of 160 edges die | 96, 100% | Every camera has a standby after 4.6 s. |
| All of 40 edges restart within 20 s | 99% from the 15th second | A camera makes 3.4 handshakes. |
