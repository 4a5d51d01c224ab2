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
