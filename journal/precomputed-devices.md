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
