# Precomputed devices

## Problem

A simulated frame cost 3 ms, so 600,000 frames/s needed 1,800 cores for the cameras alone.

## Choice

Each clip is encoded once, at the cap, after the reference is complete. A precomputed device scales those values by the root of its cost, and runs everything else: the state machine, fresh noise, AES-GCM, sockets, rounds and the recorder. A process holds up to 100 devices, in runs of 10 adjacent phases. Devices of one process share each model version, and those of one clip share an update.

A second driver that batches noise and datagrams was not built. It would not be the production code, and noise is only a ninth of the time.

## Measurements

| Run | CPU per frame |
| --- | --- |
| One process of 80 devices at 15 frames/s, steady state, load 70 on 32 cores | 0.36 to 0.41 ms |
| 800 devices with start-up, and three frames in four skipped, load 63 | 0.75 ms per captured frame |

The goal of 0.3 ms is not shown. The profile is flat: the state machine without noise 12%, noise and quantisation 11%, history records 6%, the capture timer 6%, the canary scan 5%, events 5%, digests 3%.

In one run of 400 devices, full and precomputed ones had mean latencies of 81 and 77 ms, of which the edge took 17 and 15 ms. Their mean payloads differed, 518 against 630 bytes. The likely cause is that a full fixed camera has no reference during most of a 45 s run.

## Attempts at 0.3 ms

CPU per frame on 8-core virtual machines, whose cores ran a Python loop 1.7 times slower than a free core. Hosts differed by 50%, so
the last three rows compare processes of one host.

| Change | ms |
| --- | --- |
| 80 devices per process, a Python built without profile-guided optimisation | 0.57 to 0.62 |
| Debian's Python, three times as fast in a microbenchmark | 0.55 |
| 20 devices share a capture time and one delay timer; the canary scan without NumPy | 0.47 to 0.49 |
| 40 devices per process: runs of 20; of 40 (chosen) | 0.52 to 0.70; 0.45 to 0.72, lower on four of five hosts |
| Waking only every 4 or 8 ms | No gain with runs of 40 |
| The system allocator with huge pages | No gain |

Leaving the retry timer uncancelled was reverted: it costs a real camera a wake-up per frame. The interpreter takes 56% of the time,
NumPy 19% and the kernel 9%. A frame makes 368 calls, and none takes over 5%. The goal needs a driver that batches devices, which
would no longer be the production state machine. With 80 devices, a process on a slow host used 75% of a core and delivered late.

## With the decoy release

A precomputed device now looks up objects that were drawn in advance, and runs the camera's state machine. The goal of 0.25 ms is missed. Two runs each, on an AMD EPYC of family 25:

| Devices per capture time | CPU per frame |
| --- | --- |
| 40, in release 0.2 (one run) | 0.66 ms |
| 40 | 0.58 to 0.60 ms |
| 16 | 0.63 to 0.65 ms |
| 1 | 0.71 to 0.72 ms |

Shared capture times save CPU, but their frames wait for each other. On 2 cores, the demo's worst district offloaded 81% and 85% with runs of about 12 devices, and 90% without runs. So only fleets of 1,000 or more have runs, of at most 16.

199 precomputed devices at 15 frames/s, without shared capture times or rounds, took 0.94 ms per frame on 6 cores of a busy machine, and offloaded every frame.

## Dense processes and a timer wheel

The goal of 0.25 ms is still missed: a frame costs 0.42 to 0.51 ms, about half of what it did.

The scenario had 190 precomputed devices at 15 frames/s in two districts, a round trip of 30 to 50 ms, and rounds of an hour. The figure is the device processes' CPU time from 11 to 17 s, per scheduled frame, on 4 cores of an AMD EPYC of family 26. The machine's load was 40 to 60, and a Python loop took between 11 and 20 microseconds from one minute to the next. No run had a quiet machine.

| Code | ms per frame | Worst district |
| --- | --- | --- |
| da61cc2, in 20 processes (three runs, alternating with the last row's first three) | 0.96, 0.89, 1.06 | 83%, 68%, 98% |
| Only dense processes: 2 in place of 20 | 0.56 | 99.9% |
| Only the timer wheel, with captures as callbacks | 0.96 | 99.9% |
| Only the cheaper encoding, payload and canary scan | 1.01 | 93% |
| All three | 0.42, 0.49, 0.51, 0.42 | 100%, 99.5%, 100%, 100% |

The old code saturated its cores, so its skipped frames understate its cost. Density is the only change whose gain alone exceeds the noise. In a sparse process, a slot of the wheel holds one frame, so it has nothing to batch. In dense ones, with 280 to 320 devices, the wheel took 0.55 ms to 0.45. A grid of 15 ms in place of 5 gave 0.46 and late results. Sleeping in the event loop until each 5 ms boundary gave 0.46 too, but delays every step of a procedure call, and was not kept. The wheel replaces shared capture times, and each datagram draws its own delay.

In a microbenchmark, `encode_objects` went from 29 to 8 microseconds, `create_release` from 43 to 26, and the scan of a request from 10 to 3. Unchanged code ran about 1.5 times faster in the second measurement, so the gains are nearer 17, 3 and 3. The first two are in the shipped device. The new `encode_states` gave the old cells for 150,000 random states, and `sample_cells` is unchanged.

| Stage | Share of 1,667 py-spy samples | Microseconds of 420 | Floor: the same calls with warm caches |
| --- | --- | --- | --- |
| The link's state machine and driver | 26% | 110 | Not measured |
| Simulated camera, network and wheel | 19% | 80 | Not measured |
| Event loop, and samples without a stack | 15% | 65 | Not measured |
| Decoys and payload | 10% | 40 | 26, of which AES takes 6 |
| Sockets and encryption | 9% | 40 | 1.4 for the cipher |
| The camera's state machine | 9% | 40 | Not measured |
| History records and digests | 8% | 35 | 3 for the digests |
| Encoding of objects | 3% | 13 | 8 |
| Procedure calls | 2% | 8 | Not measured |

What remains is interpreted Python without a peak. Batched noise draws and system calls could save a tenth at most, and were not built.

**Density has a price when rounds are short.** With 15 s rounds, a process of about 50 devices reached 673 MB, which violates L4. In the demo, processes of 58 devices had a 90th percentile of 41 to 59 ms for the capture's delay, against 11 to 17 ms in those of 13: a saturated scheduler delays the processes that want more than an equal share. So a process gets at most one upload per 3 s until its district has ten processes.

Full devices were not moved to `Ticker`. It shifts its schedule after a stall, which would hide the frames that a slow simulator skips, and `JitterSelector` needs a link process per device. No simulator code duplicates either.

## A shorter frame path

The goal of 0.25 ms is still missed. A frame costs 18% less than at 311fa27.

`benchmarks/simulated_frame_cost.py` runs 190 precomputed devices at 15 frames/s, with a round trip of 30 to 50 ms. The same code took between 0.35 and 0.52 ms within one hour on a shared AMD EPYC virtual machine, so only runs that overlap in time are compared. Bytecode counts come from `sys.settrace` with 8 devices, and repeat within 1%.

| Code | Bytecodes per frame | Python calls | ms per frame | Late results of 54,150 |
| --- | --- | --- | --- | --- |
| 311fa27 | 7,221 | 244 | 0.61, 0.61, 0.63 | 1,323, 1,157, 1,631 |
| All changes below, at the same three times | 5,107 | 153 | 0.48, 0.52, 0.52 | 19, 128, 106 |

| Change, in order | Bytecodes | Time against the step before |
| --- | --- | --- |
| Events as structs; a precomputed device answers its ticks without the camera's state machine; inputs are dispatched by type; the reserve is checked twice a second; one call reads a link's faults; digests are truncated by `struct` | 5,463 | 0.51 to 0.44 ms |
| Actions are dispatched by a table; no controller events; cells without arrays, and a cached dither | 5,296 | Not measured alone |
| The frame is submitted when its release is due, which saves one timer | 5,107 | 0.35 to 0.35, and 0.39 to 0.38 |

The parts of the first row were not timed separately, because each is below the noise.

**Cache misses limit it, not instructions.** A bytecode takes 2 ns in a tight loop, and about 24 ns of the interpreter's loop here. `perf annotate` puts over 90% of that loop's samples directly after a memory operand, and a quarter on the loads of instance attributes. The link's state machine takes 56 microseconds per frame in a loop, and 100 if the process sleeps for 2 ms after every seven frames. So 29% fewer bytecodes gave 18% less time. None of these attempts on the misses was kept:

| Attempt | Time, against a simultaneous run |
| --- | --- |
| Sorting a slot's timers by their callback | 0% |
| Sorting, and sleeping until the next slot, on a grid of 5, 10 or 20 ms | -3%, -9%, -13%, with more late results |
| 24 devices at 60 frames/s per process, to shrink the working set | -8% |
| Huge pages by `MADV_COLLAPSE`; by the system allocator | 0%; +5% |
| Pinning each process to a core | -4% to -8%, and a collapse when the core was shared |
| Prefetching a device's 100 objects with `gc.get_referents` | 0% to +6% |
| Debian's Python, which has profile-guided optimisation | -4% to -6% |
| An inexact sampler that draws only the decoys' indexes, as a bound | -10%. An exact one would lengthen the mechanism and its proof. The checker rejected the inexact one. |

The garbage collector does not appear in the profile. Of 420 microseconds, `create_release` takes 75, encryption and sending 22, and the canary scan 14. With receiving, records and the event loop, we estimate 200 for the work that any driver would do, so a second driver could hardly reach the goal on this machine.

**The rest of a fleet.** A full device takes 10.8 to 11.1 ms per frame, of which ONNX Runtime has a third and NumPy 30%. So 1,000 full devices need about 160 cores, beside 280 for 39,000 precomputed ones at 0.48 ms. A precomputed device's upload takes about 22 ms in its threads, which is 0.5% of its frames in a round of 600 s. Its download of a 45 KB delta did not show in the profile. It no longer copies its training frames, which took 1.2 MB each.

## The demo on 2 cores

The demo's processes need 80% to 100% of two cores, depending on the hour, so the worst district follows the machine's speed. A precomputed frame at 1 frame/s costs 2 ms, because it brings a heartbeat and about five cold wake-ups. Frames are lost while every device fetches a round and a model, and the one full device loses 30% to 50% of them. Runs in one group were simultaneous, on separate cores.

| Group | Code | Worst district |
| --- | --- | --- |
| 1 | The shorter frame path | 98.6%, 97.5%, 98.2% |
| 2 | No low-priority thread for a precomputed device's model, and a later skip of a delayed frame | 99.1% |
| 2 | The same, with precomputed processes at a niceness of 3; of 5 | 99.75%; 96.4%. Both lost three times as many frames in the whole run. |
| 3 | All processes share a 20 ms grid (chosen), which cut the edges' CPU time from 54 to 47 s | 99.4% |
| 3 | The same in 14 processes; a 30 ms grid in 16 | 99.7%; 99.3% |
| 4 | The chosen code, while a frame cost a quarter more on that machine | 68%, 87%, 78% |
| 5 | The chosen code; 311fa27, in the same slow period | 92%, 88%; 70% |
| 6 | The chosen code; in 13 processes; in 7 | 99.98%; 99.96%; 99.87%. Fewer processes save only 5% of the devices' CPU time. |
| 7 | The chosen code, at a load of 40 | 90%, 93%, 93%. Each also missed L2 and L3. |

A thread of low priority can be preempted while it holds the interpreter's lock, which stalls all devices of its process. Its effect was not measured apart from that of the later skip.
