# The pixel path: YUV planes in compiled kernels

## Problem

Beside decoding and the network, a device spent 8.7 ms of CPU per frame. The aim was 4, and a device that keeps up on a tenth of an x86 core, which has 6.7 ms for everything. Over half was pixel work: a conversion to RGB, resizing, the warp, the motion input and the boxes, in about 300 NumPy calls.

A frame comes every 67 ms, and by then other tenants have evicted the caches. So every figure here is cold: CPU time after a sleep of one period, on a busy shared AMD EPYC, for PETS as 640 x 360 H.264 with about 170 candidates. Such runs differ by up to 50%. The ARM64 instruction counts are exact.

## The limit

| Part | Count | Least time |
| --- | --- | --- |
| Gathering | 147,456 pixels, each with 6 loads, 3 stores and 8 other operations, at 6 operations per cycle and 3.6 GHz | 0.12 ms |
| Conversion, gain and motion | Vectorized; measured alone and warm | 0.08 ms |
| Memory | 1.7 MB: the source, the table, the network's two inputs, and three frames of 256 x 192. A cold copy moved 1.4 MB in 0.11 ms. | 0.14 ms |
| Boxes | 170 x 170 pairs, a few passes | 0.05 ms |
| Total | | 0.4 ms, or 0.2 with the small network |

## Numba, ONNX Runtime or NumPy

`experiments/pixel_path/compare_backends.py` does the same fused step, from planes to the network's blocks. Ranges of three runs, at a load above the core count:

| Option | Cold, ms | Added memory | Start | Other |
| --- | --- | --- | --- | --- |
| NumPy | 2.7 to 4.3 | 4 MiB | None | Holds the GIL between calls |
| ONNX Runtime | 2.3 to 3.7 | 17 to 20 MiB, with the `onnx` package that builds the graph | 1 s | It has no good form for suppression, matching or the emission |
| **Numba** | 1.0 to 1.3 | 130 MiB, of which 81 are mapped files that processes share | 1.1 to 1.8 s | 205 MiB of disk on ARM64. The first start compiles for 10 to 20 s, and keeps 90 MiB more. |

Only Numba also removes the calls on boxes, which were the larger half. Its memory is paid once per vehicle, since the link process does not import it: that is why the choice of objects moved from `privacy/` to `detector/emission.py`. Kernels have one signature and load at import, so forked devices share them and no frame waits for the compiler. `numba.pycc` would avoid LLVM, but is pending deprecation.

## Each change by itself

Microseconds per frame, from runs in which the unchanged network took 2.7 to 4.1 ms.

| Stage | Before | After | Change |
| --- | --- | --- | --- |
| RGB conversion and resizing | 670 to 890 | 200 to 290 | Only views of the planes remain; resizing is part of the next row |
| Warp, gain and masks | 800 to 870 | 820 to 1,190 | One kernel that also resizes and converts: two stages for the time of one |
| Motion input | 550 to 700 | 240 to 470 | One kernel |
| Those two kernels, and stacking as a third | 2,070 to 2,140 | 1,240 to 1,460 | Both kernels write the network's blocks, and the table has 2 bytes per pixel, not 5 |
| Decoding candidates | 250 to 330 | 120 | A counting sort |
| Stillness | 440 to 580 | 140 | Kernel |
| Suppression | 410 to 520 | 50 | Kernel |
| View state | 190 to 320 | 130 | Kernels; it runs on every fourth frame |
| Emission | 700 to 1,500 | 340 | Kernels, although it gained the rules for near people |
| **All, without timers** | **5,700 to 8,500** | **2,600; 1,500 with the small network** | |
| **ARM64 instructions** | **19.3 million** | **8.3; 3.8 with the small network; 2.9 on a skipped frame** | |

The reply's decoding also moved into its kernel, and the background's median got one. Neither was timed by itself.

With eight cameras' threads on two cores, keeping the GIL in the short kernels cut context switches from 13 to 16 per frame to 8.6, and CPU time from 3.5, 3.3 and 2.5 ms to 2.0, 3.1 and 2.1.

## What did not help

Forms of the gather, in microseconds warm and cold:

| Form | Warm | Cold | Verdict |
| --- | --- | --- | --- |
| A row and a column per pixel, and four look-ups | 247 | 545 | The first form |
| Luma and chroma offsets packed in one word | 194 | 560 | Kept: two loads fewer, which an in-order core should notice |
| A prebuilt table of 16-bit offsets | 213 | 395 | It depends on the strides, and overflows for a rotated or large source |
| The same with 32 bits | 227 | 508 | Twice the memory for little |
| Resizing into a ring of rows, then one gather of a word | 397 | 525 | More work |

The first guess was that arithmetic mattered. It does not: the first fused kernel was no faster cold than NumPy's warp alone, and only touching less memory helped.

## Same results

- RGB input gives the old code's input and motion planes bit for bit at 320 x 240. At 768, 1,280 and 1,920 columns, the old code took runs of adjacent columns for speed, and the new one takes the column at each pixel's centre.
- The warp's fields are unchanged. Its shifts are now limited to seven deviations.
- YUV is within 1 level of FFmpeg's exact conversion. Its fast 4:2:0 conversion, which the old path used, is 0.4 to 1 level darker.
- Stillness, suppression, decoding and replies agree with the old code on 3,040 outputs, and the emission's distribution on 1,072 real frames.
- Under emulation, ARM64 gives the same input bytes as x86.
- Replays of 15 real cameras under three or four secrets, old / new: the device's mAP50 is 0.687 / 0.687 and the tracks' 0.564 / 0.566 on the 12 with boxes, and the count error 14.6% / 13.8% on the 12 with lines. No camera's tracks fell by more than 0.01.

A busy street took 1.5 to 1.8 ms longer than an empty picture, warm, and now takes 0.2. On a skipped frame that difference fell from 1.2 to 1.6 ms to 0.3 to 0.4. No branch or address of the sampling depends on a pixel.

A chroma sample covers two rows and columns, so a masked pixel's colour reached its visible neighbour, also in the old path. A mask now grows by the input pixels that read such a sample.

## The whole device

`benchmarks/device_cost.py`, in milliseconds of CPU per frame beside decoding and the network. The benchmark times those two in a separate loop, so the difference is noisy.

| Host | Before | Large network | Small network |
| --- | --- | --- | --- |
| Oversubscribed, alternating, two runs | 14.9, 14.1 | 9.1, 10.0 | 8.2, 8.3 |
| Idle, alternating, three runs of 15 s | 7.6, 6.7, 7.6 | 6.5, 4.9, 4.4 | 4.4, 4.1, 4.4 |
| Of that, the pixel path | | 1.4 to 1.7 | 0.9 to 1.2 |
| Another host with spare cores, three runs of 30 s | Not run | 5.5, 4.7, 3.6 | 4.1, 3.7, 4.3 |

On the idle host, the new code ran beside five other devices on other cores, and the old code alone. These figures include the new RTSP client and slots. The aim of 4 is missed. The pixel path is four to five times its limit.

**A tenth of a core is not enough.** These are the offloaded shares in three runs of 15 s on the idle host, with a quota period of 10 ms and no round trip. The quota starts while the large network runs, so each run includes the change.

| Share of a core | The pacer's busy fraction | Offloaded | CPU per frame, ms |
| --- | --- | --- | --- |
| 0.15 | 0.75, the default; nothing was skipped | 74%, 72%, 66% | 7.5 to 8.2 |
| 0.1 | 0.75 | 0%, 1%, 0% | 6.7 |
| 0.1 | 0.4 | 39%, 44%, 5% | 5.9 to 6.6 |
| 0.1 | 0.1, which skips all that it may | 14%, 73%, 3% | 5.6 to 6.5 |

The guess was that the pacer is the cause, since it counts only the reader's thread, and on a busy host forced skipping had raised 56% to 98.6%. The table shows that skipping helps, but cannot suffice: a device that skips still needs nearly its whole quota, including the cost of the benchmark's stop signals. A lower budget after late cells (`experiments/pixel_path/late_frames_pacer.patch`) never skipped a frame at 0.17 of a busy core.

## A second pass

Timers inside `serve device` gave these microseconds per frame, with the small network on a busy Xeon. The timers add a few percent.

| Part | CPU time |
| --- | --- |
| Decoding; the network | 1,350; 1,640 |
| Other pixel work | 1,780 |
| Receiving, depacketizing, digests and the schedule | 1,200 |
| The event loop: three wake-ups, pickles and the result | 1,040 |
| The output's thread | 510 |
| The link process | 1,670 |

Hot, the three large kernels take 90, 55 and 85 microseconds, and their inner loops are vectorized or at the gather's 17 instructions per pixel. In a frame they take two to three times as long. So the limit of the pixel path is 0.25 ms with warm caches, and about 0.6 without. **Two thirds of the cost beside decoding and the network are not pixel work.**

| Change | Before | After |
| --- | --- | --- |
| Stillness compares columns of fields, which vectorizes | 110 | 29 |
| The drift advances every 0.4 s | 40 | 8 |
| A table of sizes, and one pass over the codes | 56 | 44 |
| No context manager around the network, and precomputed rows | 54 | 42 |
| One draw and one kernel for the emitted objects; a result's boxes without generators and dictionaries | Not timed alone | |
| A constant plane count in `stack_rows`, and a constant step in the output's copy | 92 | 90; not kept |

On an idle EPYC with 32 busy cores, alternating, a905d724 took 4.36, 4.35 and 4.14 ms beside decoding and the small network, and 2430667f with the other changes of that hour 4.10, 4.02 and 4.31. With the large network, the figures are 4.9, 4.8, 5.2 and 5.6, 4.1, 4.0. That is within the runs' spread, and the aim of 4 is still missed.

## A tenth of a core behind 60 ms

[A later attempt](tenth-of-a-core.md) replaced this pacer.

**The limit.** A quota of 1 ms in 10 stretches each millisecond to ten. The deadline leaves 85 ms, so 8.5 ms of CPU time from a frame's first byte to its result, including the previous frame's reply. A keyframe of this stream takes about 7.5 ms to decode on the Xeon, by the difference of the mean and the median. So one frame in 30 is late whatever we do, and with it the two or three that queue behind it. **99% is out of reach with this stream.** A frame without the network still costs 5.4 ms of the 6.7.

The benchmark's stop signals woke every thread of the device, and charged it for that. It now occupies the core with a real-time process instead. These are the offloaded shares in three runs of 25 s on the EPYC.

| Variant | 0.1 of a core | 0.14 |
| --- | --- | --- |
| a905d724 | 0%, 0%, 0% | 68% to 96% in nine runs |
| The later slot rules, with the same pacer | | 64%, 68%, 73% |
| The network runs after its frame's shifted release, and a saturated board is at most 0.6 busy | | 74%, 92%, 73% |
| The same with 0.4 | 12%, 44%, 69% | 89%, 90%, 90% |

My guess was that deferring the network mattered, since it shortens the work before a release. But it adds a shift, and the quota limits the sum. Side by side on the Xeon, at 0.13 of a core and 0.4 busy, 46% were on time with it and 61% without, in one run each. With eight cameras it lost 4 points. It is in `experiments/pixel_path/deferred_network.patch`. The product has only the lower fraction, and only on a single core: elsewhere the link has a core of its own. On the Xeon it had 59% at 0.1 and 88% at 0.14, in one run each.

## The simulator's full devices

`three_failures.toml` has 78 processes and 390 frames/s per core, and its servers need about 0.3 ms per frame. That leaves 2.2 ms, without rounds. By the product's rules, such a device takes the small network on one frame in 8.

| Run, 25 s without faults or rounds | ms per frame | Offloaded | Tracks' mAP50 |
| --- | --- | --- | --- |
| 150 devices on three Xeon cores, one run | 2.7 | 93% | 0.28 |
| 310 on four EPYC cores, a905d724 | 3.5, 2.5, 2.6 | 50%, 74%, 68% | 0.15 to 0.19 |
| The same after the second pass, with the deferred network | 3.1, 2.7, 2.8 | 60%, 72%, 68% | 0.10 to 0.16 |

The goal is missed by a quarter of the CPU time, before any round. Each frame wakes a process whose caches are empty, and a real link process alone takes 1.3 ms that way. A device could get there only with several devices per process, which the scenario does not ask for. It would also test little: at 5 frames/s, one detection in 1.6 s hardly gives tracks. The whole scenario was not run.

## What stands in the way

By `perf`, the kernels are 7% of a device's CPU time with the small network, and the interpreter 45%. A sample of the Python stacks is flat: no function outside the detector has more than a few percent. The cost is the first touch of each function's code and objects after a sleep, at about 240 ns per cache miss on this host. In the pixel path, about 15 calls of kernels and their wrappers remain. One kernel from the network's codes to the objects could save an estimated 0.2 ms, but the audit needs the distribution in between.
