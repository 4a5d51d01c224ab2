# Eight cameras on two cores

**Goal.** 99% of frames on time behind 90 ms, also with all cameras in phase, in 450 MiB. Eight processes of 2e39289c took 2,252 MiB and were never on time.

**Limit.** In phase, eight frames arrive together. The last is ready after 8 x work / 2 cores, and must be by about 40 ms, which leaves 10 ms per frame. Decoding and the large network alone take 7.6 to 8.2 ms on the benchmark's host, and 2.5 ms with the small one.

## Design

All cameras share one process, with a thread each, and one link process. Each is supervised by itself, in place of systemd: a failed one starts again after 5 s, and the others go on. Mistakes in the file are errors at the start. A missing `/dev` file and a refused password are not, since one unplugged camera would otherwise stop a bus. Probes run in daemon threads, because one can wait ten minutes for a keyframe, and an executor would delay the exit for as long.

## Results

`benchmarks.camera_latency --fps 15 --round-trip-ms 90 --camera-count 8 --core-count 2`, three runs of 20 s on an AMD EPYC virtual machine. The variants ran side by side on separate cores.

| Commit and variant | On time | CPU ms per frame: cameras + link | MiB |
| --- | --- | --- | --- |
| 84bb315b, large network, any phase | 19 and 38%; one run reconnected | 12.2 to 12.6 + 1.3 | 391 to 398 |
| 84bb315b, large network, in phase | 0% | 13.0 to 14.5 + 1.3 | 386 to 403 |
| 8d8a853a, large network, in phase | 0% | 10.6 to 11.5 + 0.9 | 310 to 323 |
| 8d8a853a, `auto` (all took the small one), any phase | 99.5, 99.7, 99.96% | 4.8 to 5.7 + 1.1 | 307 to 318 |
| The same, in phase | 87.9, 89.9, 92.0% | 5.5 to 6.2 + 0.7 | 293 to 337 |
| The same, without real-time priority | 75, 81, 86% | 5.2 to 5.7 + 0.7 | 312 to 324 |

In phase, 1 of 7,200 results said `offloaded` although its line came after 150 ms, and 5 without real-time priority. Memory is the proportional set size. With eight full frame histories it was 347 MiB in one run. Training is off, and each invited camera would start a process of its own.

## What helped

| Change | Gain |
| --- | --- |
| The small network, chosen by the number of cameras per core | 0% to 90% in phase. It costs accuracy, above all on cyclists. |
| One heap for all threads (`M_ARENA_MAX`) | 342 to 238 MiB in the cameras' process. Each thread's heap had kept the temporary arrays of a start. `malloc_trim` is no remedy, since locked pages cannot be returned. |
| The frame history's sorted index holds 32 bits per entry | 16 MiB once the histories are full, by calculation |

## What did not

My guess was that the threads lose their time in handing over the interpreter lock, since they switch 47 times per frame. The host's speed varies by a factor of 1.7 within seconds, so runs in sequence showed gains that were not there. These variants alternated within one run, at 5 frames/s in phase, on two cores that also ran the servers.

| Cameras that may work at once | Switches per frame | CPU ms per frame | Last frame ready, median ms |
| --- | --- | --- | --- |
| All | 47 | 9.5 | 46 |
| 3 | 31 | 9.2 | 47 |
| 2 | 26 | 8.9 | 51 |
| 1 | 17 | 9.7 | 66 |

A lock that is released only during the network saved 4% of the CPU time in a smaller harness, and delayed the last frame.

My second guess was that a fixed order would confine the misses to the last cameras (`experiments/core_queue`). Around the detection alone it hardly ordered them, since reading and decoding still interleave. Around all of a frame's work it spread the cameras' medians from 24 to 27 ms to 16 to 35 ms. But 14% of the frames were still ready after 40 ms, against 12% without it. That tail belongs to a busy host, so the queue deserves one trial on an idle one.

Keeping the frame history's file open saved 0.08 ms per frame, which did not pay for its code.

## A second pass: the replies

The order got its trial on an EPYC host, as a plain semaphore with one permit per core. These are the shares on time in phase, in three runs of 20 s each.

| Variant | a905d724 | With the later slot rules and the link's padding |
| --- | --- | --- |
| All threads at once | 88% to 95% in six runs | 86%, 88%, 88% |
| `SCHED_BATCH` for the cameras' threads | 96%, 86%, 91% | 90%, 87%, 91% |
| A semaphore | 94%, 90%, 89% | 97%, 89%, 93% |
| A late frame's network runs after its release | | 82%, 85%, 82% |

Further variants ran once each, for 15 s on a busy Xeon.

| Variant | On time | Missed their slots | Timed out | Ready at p99, ms |
| --- | --- | --- | --- | --- |
| All threads at once | 91.5% | 1 | 152 | 36 |
| A fixed order, with steps of 2.5 ms; of 8 ms | 92.9%; 75% | 53; 101 | 74; 346 | 52; 52 |
| The order of arrival, and a switch interval of 0.1 ms | 91.4% | 1 | 152 | 45 |
| That interval alone | 89.8% | 71 | 105 | 54 |
| **All at once, and 1.5 ms per other camera of the core allowed for results** | **98.1%** | 25 | 9 | 41 |
| The same in the order of arrival | 91.2% | 117 | 41 | 51 |

**The frames were not late: their timers were early.** The link measures a reply's time, and a frame's timer left 4 ms after that. Eight results that arrive together take about 6 ms, so the timer cut off a twelfth of them. The same allowance now also lowers the longest wait. Two more runs of the product had 94% and 55%. In the second, the host made a frame take 8.0 ms instead of 6.2, and most results timed out. Probably the cameras had declared themselves late, which the lower limit of the wait makes more likely. A queue spreads the medians, but each camera's wait covers its worst frame, and the worst gets worse. It is in `experiments/core_queue/core_queue.patch`.

## On a quiet machine

The command of the first table at c6966f36, with and without `--in-phase` in alternation. Each run had 2,400 frames in 20 s, on a 32-core AMD EPYC virtual machine. The device had two cores, and the servers and streams six. Only `benchmarks.count_queries` ran beside them, on eight other cores, for the first 283 of 350 s.

| Phase | On time | Median, ms | `device_overloaded` | `timeout` | CPU ms per frame: cameras + link | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Any | 99.58, 99.46, 99.92% | 119, 135, 123 | 10, 13, 2 | 0, 0, 0 | 5.1 to 5.8 + 1.2 | 351, 351, 373 |
| In phase | 99.21, 99.75, **97.08%** | 139, 139, 139 | 10, 3, 66 | 9, 3, 4 | 5.3 to 5.5 + 0.9 | 418, 356, 389 |

In phase, the goal of 99% was met in two of three runs. The third lost its frames to `device_overloaded` at the same mean CPU time, and the cause was not investigated. No `offloaded` result came later than 150 ms after its frame's first byte; one other result of the 14,400 did. On the busy Xeon, the runs in phase had 98%, 94% and 55%, and one run in any phase 99.3%, in 347 to 377 MiB.

## What stands in the way

In phase, the median result takes 138 ms, so the waits are at their limit. Eight keyframes that coincide take over 40 ms on two cores. Behind 90 ms the replies arrive two periods after their capture, in the middle of another eight frames' work. Of the 5.5 ms per frame, only 2.5 are decoding and the network. In a profile on a busier host, the event loop took 1.5 of 8.2 ms, the output 0.7, the digests and their history 0.8, and receiving and depacketizing 0.7. Most of that holds the interpreter lock, so the second core helps little. The next steps are a process per core, or results that are built outside the cameras' process.
