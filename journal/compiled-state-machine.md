# The whole state machine in compiled code

## Problem

[Compiled links](compiled-links.md) ran only a healthy link's events in compiled code, through a second copy of the order of the link's steps. Every other event moved the device to the interpreter. `steady.toml`, 15,000 cameras on 32 cores, fell to 45% at its first renewal and never recovered, and nobody had profiled that.

1,875 cameras on four Xeon cores have the same load per core, and collapsed in the same way: 35% and 33% on time in two runs, with 60% of the frames skipped and 224 to 237 microseconds per frame. A sampling profiler in each process, and a count of the interpreted events by the device's state, showed this:

| Finding | Measurement |
| --- | --- |
| The interpreter's events took most of the time | 23 of 44 ms per device, for 18% of the captured frames. Compiled frames took 2.5 ms. |
| Most of those devices were in no trial | About 85% of the interpreted slots were in the state STEADY. A late reply, a refusal or a backoff had removed the device from compiled code, and it then waited in a queue until its next slot was late too. |
| The fleet opened few sessions | 0.4 to 0.6 per camera in 35 to 50 s |

**The loop was the simulator's.** The previous journal's guess, that trials and moves keep the edges late, was wrong: trials had about 15% of the events. Two parts were the product's:

- A device that was not online polled 60 times a second, for its session and for its model. That is nothing on a board, but 20,000 waiting devices per host turned slow servers into saturated device hosts. Both are now events.
- All cameras renew their first grants, and download a new version, within a few seconds. Those bursts start an overload, and the accountants' and the rounds' journals have the changes.

## The limit

The parts that no design avoids still take [about 12 microseconds](compiled-links.md#the-limit). The new code takes 17 to 19 per frame in a loop without pauses, with 400 devices and a scripted edge. With 2,500 devices the same loop took 23 to 41 within one run, as other programs came and went on the sibling threads. No single item is large: in a running process, compiled code has 37% of the samples, the interpreter's library 27%, the kernel 17%, OpenSSL 7% and the C library 7%.

## Options

| Design | Why not, or why |
| --- | --- |
| More cases in the second copy: overdue, refused, out of order, no edge | Trials stay at 15 times the cost. Three other changes were adding steps to those sequences in the same hour. Not built. |
| Compiled batches in a thread without the interpreter's lock | It isolates healthy devices, but leaves the others as expensive, and needs locks around each device, its history and the socket. Not built. |
| Guards and a rollback of the flat memory | The coverage of the first option, with more machinery. Not built. |
| A clock per device that waits for the true reply | No lag would cost a frame. But an overloaded simulator would offer less load than it reports. Not built. |
| **Compiled code works on the interpreter's own objects, and calls it for what Numba cannot compile** | One copy of the state and of the logic, and no hand-over. Chosen. |

A flat object's references are now `__slots__`, and compiled code holds `PyObject` pointers (`simulation/compiled_objects.py`). Lists are Python's. The compiler tries each method of `dpsplit.device` that a compiled caller needs, and on a typing error emits a call into the interpreter, whose result has the annotated type. So `Trial` and most of `MovePolicy` keep their dictionaries and strings, and a device in a trial pays only for those methods. `compiled_links.py` is now a driver: it performs the state machine's `SendDatagram` and `DeliverResult`, and passes any other action to the real one.

**What still exists twice** is `_create_release`, which draws from precomputed objects, and the packing of bytes. The test that replays a compiled device's inputs through an interpreted machine now also runs with 20% of the replies lost.

**The prices.**

- A healthy frame allocates a slot, a release, three byte strings and two actions. On a quiet EPYC, 400 devices for 25 s took 55 microseconds per frame against 38, in one run each. That includes the release log and the outcome counts, which were added in the same hour, and a round's announcement to every device.
- A method that stops compiling still works, so a slowdown would be silent. A test counts the interpreter's calls per frame, and names them.
- The code reads CPython's structures at fixed offsets. Its tests pass on 3.11 and 3.13. Locals own no reference, so a list keeps each optional attribute and list item alive until the event's end.
- Compiling takes 31 to 43 s, as before.

## Each change by itself

The runs of 1,875 cameras are single, on four cores that other programs also used. The first row's also had rounds of 480 s in place of 60, which gives it the large scenario's uploads per core.

| Change | Result |
| --- | --- |
| The state machine is compiled, and a due batch precedes each step of any task | 95.4% on time at 56 microseconds, with a profiler. It fell to 62% during the renewals, and was at 100% two seconds after them. |
| Slots and releases are allocated in compiled code | No call of an interpreted method per frame, from four. Not timed alone. |
| Garbage is collected every 0.2 s, without the oldest generation | Pauses of 40 to 200 ms became about 1 ms on average, and a few during a partition. The interpreter's threshold counts net allocations, and so let tens of thousands of replaced objects accumulate. |
| A download's canary scan runs in a thread | It had stopped a process for 350 ms at each version; its comment said 15. |
| A call's timeout excludes the event loop's lag | Only unit tests. In a run of 400,000, responses had timed out in their sockets. |
| 1,000 devices per process, batches of a third of the round trip, no name lookups, and grant files overwritten in place | At 1 frame/s, lookups had 5% and renames 8% of a process's samples. Not timed alone. |
| Edges outrank dense processes, which outrank the other servers | With the previous row: 98.1% at 47 microseconds and an edge p99 of 22 ms, from 95.2% at 57 and 46 ms with a profiler. Stalls of 100 to 240 ms had been waits for a core. |
| A prefetch of a device's 39 objects before each event. Not kept. | 22.6 to 24.6 microseconds against 23.4 to 24.8, with 2,500 devices. This Xeon has 300 MB of cache, so an EPYC may differ. |

With 1,200 cameras in processes of 400, one of four edges was killed. In two runs no frame was skipped, no camera lost more than 2, and a frame took 43 and 45 microseconds, with a round's announcement to every camera. A partitioned camera costs about twice as much as a healthy one, for its search and its log.

## `three_failures.toml`

At 4a062037, on 32 EPYC threads, it met every goal but L2: a version took 40 s to reach the devices, against 30. A smaller run showed why. The simulated approver refused two of four versions, so the devices had to wait for the next. It measured 3 appearances of a face where `dpsplit models approve` measures 6:

| Appearances | The reference's distance, large and small network | The four versions' | Refused |
| --- | --- | --- | --- |
| 3 | 0.43, 0.99 | 0.41 to 0.71, 0.97 to 1.35 | 2 |
| 6 | 0.43, 0.59 | 0.36 to 0.48, 0.71 to 0.79 | 0 |
| 12 | 0.36, 0.59 | 0.33 to 0.39, 0.57 to 0.62 | 0 |

The versions were harmless, and the estimate was noisy. The simulated approver now has the default. The limit for the small network is then 0.83, so the default has little margin too.

At b257273c, three runs had no violation, skipped 1 to 31 of 1,875,000 frames, and had a D5 of 99.92% to 99.94%. Two met every goal, with 13 and 15 s for L2. In the third the approver refused one version, whose reason we did not keep, and L2 was 42 s. L2 counts a refused version although no device may load it.

**With 2,500 full devices** the same scenario cannot run on that machine. Their frames took 4.9 ms each, which is 61 threads at 5 frames/s, and 59% were skipped. That run had 19 violations, whose conditions we did not keep. A run with its load on four cores had two, both of P2: a preemption between the two clock reads of `get_suspended_s` looked like a suspension, and misdated a logged release. The function now repeats such a read.

## What stands in the way

`steady.toml` ran once on each commit, on 32 AMD EPYC virtual cores. The last run has only the first 60 s, so it ends before the first new version, and it flatters the change.

| Commit | Duration | On time | Skipped | Sessions opened | Edges' p99 | Microseconds per frame: device, edge |
| --- | --- | --- | --- | --- | --- | --- |
| 1a166c4c, before | 100 s | 45% | 52% | 59,700 | 46 to 62 ms | 178, not kept |
| 4a062037, with edges and devices at one priority | 150 s | 55% in the worst district | 4.5% | 8,789 | 53 to 60 ms | 72, 56 |
| b257273c | 60 s | 97.5%, and 97.4% in the worst district | 1.4% | 1,723 | 12 to 21 ms | 64, 39 |

At 4a062037 the edges waited for 15.6 cores and ran on 9.4, so they refused frames from the first second on. The third commit also has changes to the edges' capacity estimate.

- **The host has too little CPU for 99.9%.** In the last run it was 89% busy: 13.8 cores for precomputed devices, 8.3 for edges, 3.1 for 15 full devices and about 3 for the rest. The device processes waited for another 15. From the 17th to the 21st second, when most first grants are renewed, 84 to 86% were on time, and 24 of the 60 seconds had 99.9%.
- **A frame takes 43 to 64 microseconds, against a goal of 40.** A faster frame needs fewer objects per frame in the product's state machine, and fewer than five history records of 64 bytes.
- **Calls are interpreted.** With a profiler, a renewal takes about 2.7 ms of a device's process, and a start 17 ms, against a goal of 12. The TLS context and handshake have a quarter of the start. A new version for 15,000 cameras within 6 s would need more cores than the host has left.
- **A link with a delay, a stall or a rate limit** still sends through the interpreter's channel, so a scenario with such faults gets more processes.
