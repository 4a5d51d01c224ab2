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
| Event loop, and samples without a stack | 16% | 65 | Not measured |
| Decoys and payload | 10% | 40 | 26, of which AES takes 6 |
| Sockets and encryption | 13% | 40 | 1.4 for the cipher |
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

## Shared sockets, and the goal of 40 microseconds

**The goal is missed by a factor of six.** A frame costs 237 to 259 microseconds on 32 otherwise idle AMD EPYC cores (family 26) that 10,000 devices saturate, in three runs of 25 s at b93549c3. That includes standby sessions, one renewal and the records. The link's core became cheaper after those runs.

### Problem

The first time table of the full fleet spent 615 cores on simulated devices, and mostly measured them. 15,000 cameras on one machine need at most 90 microseconds per frame.

### What was built

A device keeps the product's `Driver`, and so the one implementation of the link's logic. Everything around it is shared or batched.

| Change | Gain by itself |
| --- | --- |
| [Decoys drawn as indexes](sparse-decoys.md) | 37 to 10.5 microseconds in a loop. Real cameras gain it too. |
| One socket per process, with `sendmmsg`, `recvmmsg` and the edge's compiled cipher | Not timed alone. Sending and receiving are now 14% of the samples. |
| A compiled filter in front of the canary scan | Not timed alone. It is now 2% of the samples. |
| One slot schedule per process, with no `Frame`, `DetectionResult` or camera objects | Not timed alone |
| Records of 64 bytes in place of 80, positional packing, and XXH3 in place of SHA-256 | SHA-256 took 0.5 microseconds, four times per frame. |
| Model files as hard links, and no `fsync` | A version would write 72 GB in the full fleet. File writes had 40% of the samples, waits included, while 1,500 devices renewed. |
| A fault splits a district into two groups of processes, not ten | Not timed |

Together they halve the cost. These runs alternated on five cores of a busy machine, with 190 devices at 15 frames/s for 20 s and a round trip of 30 to 50 ms. The new code includes the link's new core.

| Code | Microseconds per frame | On time |
| --- | --- | --- |
| 2e39289c | 732, 600, 610 | 87.9%, 99.0%, 99.7% |
| fe4ab6c8 | 336, 300, 286 | 98.5%, 100%, 99.9% |

### Wrong guesses

- **That loop timings add up.** Before building, the parts summed to about 60 microseconds. In the running process each takes two to three times its time in a loop: `create_release` 34 against 10, and the link's core 48 against 15 to 29.
- **That the devices' objects miss the cache.** A dependent load over 4 MB takes 240 ns on this machine, with or without huge pages, so we planned to prefetch each device's objects. But the core's own benchmark takes 29 microseconds with 500 devices and 15 with 10, so those misses explain only about 14 of its 48. A process of 150 devices was no cheaper than one of 400. No prefetcher was built.
- **That the shared machine was the cause.** It gave 220 to 290 microseconds, and the idle one 250.
- **That larger batches would help much.** In simultaneous runs, 200 devices took 242 microseconds on a grid of 4 ms, and 196 on one of 20 ms. 400 devices took 170 on that grid, and their process was saturated.

### What stands in the way

The interpreter has 71% of the samples, the kernel 10%, NumPy 7% and OpenSSL 2%. A frame passes through about 60 Python functions, and none has over 10% of the time. Our reading is that this path is too long for the processor's first-level caches and branch predictor; the virtual machine has no counters that could confirm it.

| Part | Approximate share of the samples |
| --- | --- |
| The link's core and driver | 31% |
| Decoys and cells | 19% |
| Sockets, cipher and event loop | 21% |
| Records and the canary scan | 15% |
| Slot schedule, delays and timers | 9% |

The limit is about 10 microseconds: the prototype in C drove real sessions at 6 to 9 without noise or records. The core alone takes 26 to 29 in a loop over 500 or more devices, so no driver reaches 40 while the core is interpreted. Compiling everything else would leave an estimated 100 to 140.

Two steps remained, and [both were then built](compiled-links.md):

1. **Compile the core's healthy path from the product's own source.** Numba's records have attributes, so a function of `state.sequence` runs interpreted on a camera's object, and compiled on a row of a fleet's array. The budget, bucket, controller and session counters would have to become one flat state, and the check that runs twice a second would have to be part of it. Faults would still run interpreted.
2. **Run a device on its events' times, not the host's.** A request waits at least 30 ms in the simulated link. A process could therefore run up to that far behind, in large batches, with the kernel's arrival times, and send on time from a compiled thread. Today its lag counts as the product's latency, so a process gets only 1,500 frames/s.

### The start

A device's start takes two TLS handshakes and about seven datagram calls. 1,200 devices in three processes got online in 21 to 23 s on five cores that other programs shared, which is up to 55 ms each. 8,000 devices that all started at once never got online:

| Cause | Evidence | Change |
| --- | --- | --- |
| A wrong weight gave the servers a lower priority than the devices | No `open_incarnation` was answered for 90 s | The weight was restored. |
| A process with 400 calls in flight reads their replies after the timeout | Only a sixth of the `open_session` calls succeeded in 120 s | At most 32 devices of a process start at a time. 4,000 then took 80 s. |

One machine therefore cannot show 40,000 cameras that get online within 15 s.

### Full devices

A full device took 13 ms per frame with the large network. It now runs as a board with its share of the host's cores, and so takes the small network, and skips it, by the product's own rules. 200 devices at 5 frames/s on five cores took 7.8 ms per frame, and 39% of their frames were on time. The interpreter had 43% of their samples, and ONNX Runtime 15%. `three_failures.toml` leaves about 2.2 ms per frame on 32 cores, which is less than the interpreted code takes after each process has slept for 200 ms. It needs about 100 of these cores.

### The checker

Indexing a structured array copies each field by itself, and NumPy's set operations are slow on 50 values. With `take`, `compress` and Python's sets, a history of 9,900 frames takes 4.7 microseconds per frame in place of 16.6 (one run each, on a busy machine). That is half a core-hour for the full fleet. No check was changed.
