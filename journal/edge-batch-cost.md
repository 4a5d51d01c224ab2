# What a worker's batch costs

## Problem

In the first [time table](time-table-1.md) an edge took 74 microseconds per frame, against a floor of 12, and 90 ms at p99. A worker waited up to 20 ms for a batch, because each batch made about a hundred NumPy calls. The deadline leaves the edge 15 ms, so batches had to become five times shorter, and cheaper too.

## The limit

A frame needs one datagram received, one sent, two AES-GCM operations and the head. `benchmarks/edge_stages.py` times each alone, in full batches with warm caches.

The stages are from the final code, with 1,000 cameras in batches of 60, in one run on a shared Zen 5 virtual machine. That benchmark does not sleep between batches, so its caches are warmer than a real worker's.

| Microseconds per frame | Uneven traffic | Busy streets | Crowds | Floor |
| --- | --- | --- | --- | --- |
| Receive, decrypt and schedule; encrypt and send | 1.7; 4.7 | 2.1; 6.0 | 2.0; 6.0 | 4.3 to 5.5 for the system calls, and 0.5 to 0.8 for the cipher |
| Head | 6.3 | 19.7 | 49.3 | 4.7, 18.9 and 47.9 |
| Counts, reports and Python | 1.8 | 3.2 | 5.8 | Not measured |
| **Worker, and the sum of its floors** | **14.4; 9.6** | **31.0; 24.0** | **63.1; 54.1** | |

## What we found

**Cold caches set the fixed cost, and a hot loop hides it.** We timed Numba calls in a loop, and then after a sleep of 4 ms and a pass over 4 MB, on a shared Zen 5 virtual machine:

| Microseconds per call, warm / cold | Dispatcher | Entry point |
| --- | --- | --- |
| One integer | 0.2 / 18 | 0.1 / 9 |
| Six arrays of records | 2.1 / 51 | 0.3 / 9 |
| 30 arrays of records | 3.3 / 47 | 0.4 / 13 |
| One record, such as the head's settings | 7.7 / 89 | 8.9 / 102 |
| A `StructRef` that holds everything | 1.2 / 33 | 0.4 / 21 |

So `bind_arguments` calls the entry point, and settings travel as an array of one record. We had planned one compiled function per batch. Calls to entry points cost so little that we kept six, with Python between them for rare events. One function would need states to resume from, and would link and optimise the head a second time.

## Changes

| Change | Gain by itself |
| --- | --- |
| Batches every 4 ms instead of 20, on the old code | p99 fell from 23 to 28 ms to 8 to 12, and the worker's time **rose** from 38 to 41 microseconds to 70 to 75. This and the next row: 540 cameras on one worker, three alternating runs on a shared host. |
| Compiled passes with bound arguments, together with the rows below | 70 to 75 microseconds fell to 31 to 32 |
| Find a cell's anchor in a table of 1 kB instead of 75 kB, and prefetch every session's record first | 5 and 7% of a worker, in two runs beside the old code on one core. The lookup had been the hottest instruction, at 5.7%. Replies are identical. |
| Prefetch the cipher's context and the feed's records | 14% and -2% in the same runs, so the gain is uncertain. We kept it, since OpenSSL took 8% of a worker against a floor of 2%. |
| Clear a new session's state as bytes. NumPy copies and clears records field by field. | Opening: 155 to 31 microseconds, and 200 to 430 when the pages are new. First release: 24 to 12. Layout: 45 to 29. |
| Allocate at a standby's opening | A takeover's start: 130 to 350 microseconds per session before, 4 to 6 now |
| An idle worker sets 6 timers a second instead of 50, and the control process's timers share ticks | An idle worker: 1.5 to 1.9% of a core before all changes, 0.4 to 0.6% now. The control process woke 62 times a second instead of 86, but its CPU time did not fall measurably. |
| Fill one worker to a third before the next | Not timed by itself. With 540 cameras the old workers took 40 to 47 microseconds on three, and 31 to 38 with 300 cameras on one. |
| Summaries, crossings and watched frames are rows that compiled code writes, converted by column | Not timed by itself. Their conversion is 2.5% of a worker with 1,200 cameras. |
| Commands to a worker share messages | Not timed by itself |

## Result

`experiments/edge/compare_latency.py` alternated 2e39289c and df4be75e three times on an otherwise idle 32-core machine, with the cases side by side. CPU time is that of the control process and the workers.

| Cameras | Microseconds per frame: old | New | p99 in ms: old | New |
| --- | --- | --- | --- | --- |
| 300 | 38, 35, 44 | 26, 30, 31 | 23, 23, 24 | 5, 6, 5 |
| 540, three workers | 43, 51, 45 | 26, 23, 28 | 20, 20, 20 | 7, 6, 7 |
| 1,700 | 21, 23, 19 | 18, 16, 21 | 27, 29, 24 | 9, 9, 10 |
| 1,000, busy | 39, 41, 38 | 33, 33, 43 | 27, 25, 23 | 9, 8, 11 |
| 500, crowded | 102, 103, 99 | 87, 85, 93 | 28, 28, 27 | 11, 11, 13 |
| 1,000 in phase | 19, 18, 22 | 17, 19, 18 | 32, 32, 37 | 15, 19, 16 |

The control process's part was 1.8 to 6.2 microseconds, and no lower than before. The first start compiles for 50 to 60 s, instead of about 35.

## What did not help

- **Huge pages.** A worker took 11% less beside one without them, but its control process, which has none, took 9% less in the same run. Opening a session took longer.
- **Packing the arrays into one native structure** would save their unboxing, which is 2% of a worker. Not built.

## What stands in the way

On a shared host whose other cores are busy, the same code takes about twice as long: 39 microseconds in the worker for 600 cameras. `perf` then gave 45% to compiled code, 27% to the kernel, 15% to Python and NumPy, and 8% to OpenSSL. Its hottest instructions wait for memory: a frame touches some 25 pages of its session's state.

- The head on busy streets and in crowds exceeds 30 microseconds alone. It needs less state per track, or fewer tracks from decoys.
- The control process takes 2% of a core without any camera, mostly for HTTP calls: liveness and report polls four times a second per feed service, and announcements. That is 4 microseconds per frame at 300 cameras. It also takes about 1 per frame for each camera's summary of each second, which is still a Python object.
- None of this was measured in a fleet on many hosts.

## Other costs

| Work | Control process | Worker |
| --- | --- | --- |
| Without sessions, share of a core | 1.8–2.7% | 0.4–0.6% |
| Opening a session, with its layout and first heartbeats | 0.8–1.7 ms | 0.3–0.6 ms |

In `benchmarks/edge_latency.py`, eight cameras are watched, and releases state 45 to 95 ms of remaining time. A worker with 1,000 cameras takes about 390 MiB, together with the benchmark's generator. A refusal costs about 40% of an answer, so an overloaded edge depends on its devices' backoff.
