# CPU per frame on the device

## Problem

The target is 0.6 ms per frame. The first whole run used 5 ms per frame in 800 device processes, although the stages added up to 0.7 ms when each was timed in its own loop.

## Roofline

10 MMAC at the 25 to 50 GMAC/s that one core reaches in float32 is 0.2 to 0.4 ms. The frame and its temporaries are about 2 MB, which is 0.2 to 0.4 ms from memory. So 0.6 ms needs warm caches and almost no overhead.

## What we guessed, and what we measured

Microseconds, first architecture, on a shared AMD EPYC virtual machine where one dependent load from memory takes 300 ns.

| Condition | Encode | Clip, project, noise | Fuse and decode |
| --- | --- | --- | --- |
| Each stage in its own loop | 360 | 120 | 225 |
| One process at 15 frames/s | 1,370 | 660 | 1,330 |
| 100 processes on 4 cores | 1,220 | 530 | 1,040 |
| The same, each pinned to a core | 1,350 | 670 | 1,300 |
| 300 processes, cores saturated | 1,050 | 500 | 920 |

| Guess | Test | Verdict |
| --- | --- | --- |
| Page faults from malloc | Counted: 10 per frame, including start-up | Wrong |
| Migration between cores | Pinned the processes | Wrong: no gain |
| Process switches flush the TLB | One real-time process, running the stages in turn without sleeping: 1.8 to 2.5 ms, against 1.1 to 1.4 ms for the stages in their own loops | Mostly wrong. The cycle does not fit the 1 MB L2 cache, and other tenants evict the L3 within milliseconds. |
| Huge pages would help | A pointer chase took 226 ns with them and 302 ns without | Too little to pay for breaking copy-on-write |

A profile is flat, and arithmetic kernels are a small part of it. Each ONNX node or NumPy call costs about 15 microseconds cold, whatever it computes. The first path had about 100 of each.

## Changes

| Change | Effect by itself |
| --- | --- |
| A new AES key per call in place of reading all random bytes from the kernel | 21.5 to 5.2 microseconds, warm |
| Cells in block order and a leaner fusion: 103 nodes to 48 | Fuse and decode from about 1,040 to 810 to 890, cold. Encode did not change measurably. |
| Box decoding and the reply map in plain Python in place of 65 NumPy calls | 806 and 886 to 666 and 719, cold, side by side. A suppressed box now votes only for boxes that score higher, which cost 0.002 to 0.003 mAP50 in every model. |

Not built: a float32 projection, which would save about 25 microseconds and complicate the proof of exactness.

The Python loop makes decoding time depend more on the frame. A review had asked for the opposite. Constant-work decoding would not close that channel, because video decoding and training share the processor, so docs/privacy.md states it as outside the guarantee.

## Second attempt

On an AMD EPYC (family 26) virtual machine with CPython 3.11.7, on 8 cores, while other jobs used the rest. Repeated runs differ by up to 20%, so small effects were measured with both variants running at the same time. "Cold" is one function in 300 forked processes at 5 calls a second (`experiments/device/cold_timing.py`). It includes the first touch of the interpreter and of the library, so cold times do not add up. "Fleet" is the device processes of `dpsplit simulate`.

### Where the time goes

Microseconds per frame in a fleet of 300, from a CPU timer around 30 functions. One run each. The second column has the first five changes below, and batched noise.

| Part | Before | After |
| --- | --- | --- |
| Encoder and local head graph | 804 | 720 |
| Rearranging the frame and the cells | 180 | 170 |
| Clip, project, noise, quantise | 550 | 356 |
| Fusion graph | 282 | 223 |
| Reply map and box selection | 514 | 305 |
| Budget, controller, queue, link and encryption | 514 | 495 |
| Simulated camera and network, recorder, canary scan | 611 | 593 |
| Event loop and kernel, for almost 5 context switches | 320 | 319 |
| Total | 3,775 | 3,181 |

**With the encoder replaced by a constant, a fleet device still took 2.57 ms against 3.43 ms, and no other part became faster.** So no change to the network reaches the 1.6 ms that 3,000 processes on 32 cores need. The guess that the encoder's 2 MB of temporaries made the rest cold was wrong. Choosing a cost, about 15 Python calls with almost no arithmetic, takes 75 microseconds; a graph of one 8 x 8 product takes 109 cold and 5 warm.

### Adopted

| Change | Effect by itself |
| --- | --- |
| Inputs and outputs bound once | A graph of 23 inputs: 308 to 157 cold, or 7 per input. The device has 35. |
| No memory pattern | The encoder's layers: 566 to 493 cold |
| Box selection and reply map without `min`, `max`, generators or NumPy | 514 to 305, fleet |
| Clipping without a broadcast over four channels | 186 to 148 cold |
| Projection summed by `bincount`; quantiser as one table look-up | 249 to 217, and 61 to 40, cold. In the fleet the projection did not change. |
| An arena for the two per-frame graphs | Page faults per frame from 13 and 33 to 4; 0 to 3% of the CPU time; 0.4 MiB less. An arena for the `prepare` graph too cost 0.7 MiB. |
| One matrix product per row of the projection | In a program that imports NumPy before dpsplit, the single product woke OpenBLAS's threads: 3,949 to 171 cold. Otherwise it costs about 20 more, warm. |
| Label counts stored in the frame bank | 98 to 54, fleet |
| No generator in the controller or the budget; one call less per record | Not measurable |

Cells, clean values and boxes were identical to the old code's on 40 frames. mAP50 of `dpsplit evaluate`, seeds 1 to 3, with new noise in each run:

| Result | Before | After |
| --- | --- | --- |
| Edge | 0.8739, 0.8641, 0.8682 | 0.8745, 0.8692, 0.8634 |
| Fused | 0.9611, 0.9625, 0.9596 | 0.9599, 0.9628, 0.9595 |
| Local | 0.9540, 0.9584, 0.9532 | The same |

### Rejected

`experiments/device/` has the first five.

| Attempt | Effect by itself | Why not |
| --- | --- | --- |
| Noise for 16 releases at once | 253 to 67 cold; about 4% of a frame | A device restored from a memory snapshot would add the same noise to two frames. We first thought only of forks and restarts, adopted it, and reverted it. |
| Weights as session constants | Encoder 492 to 485 cold; convolutions 372 to 353 | Each device would build a session for each version. |
| An 8-bit first layer | 492 to 455, and 534 to 466, cold | 2% of a frame, for changing the audited encoder's arithmetic. Accuracy was not measured. |
| All layers in 8 bits, with constant weights and no rearranging | 537 cold, against about 840 estimated from the three parts that it replaces | A tenth of a frame. It needs activation ranges, and so new weights. |
| The encoder in strips, to shrink its temporaries | 492 to 530 cold | Slower |
| Convolutions as `Gather` and `Gemm` | 372 to 342 cold | A second form of the network, for 1% |
| The local head's convolutions in the fusion graph | 995 to 977 cold, for both graphs | Not measurable |
| Folding the context's 11 nodes | At most 32 cold, measured by deleting them | 1% |
| Rearranging the frame as 12-byte elements | 174 to 191 cold | Slower |
| Cells with channels first | Clip and project: 314 to 308 cold | Not measurable |
| The canary scan's fast path without NumPy | 125 to 117 cold, and 8 to 28 warm | No gain |
| BLAKE2b for the recorder's digests | 36 to 17 cold, three times a frame | It changes the history's format, for 2%. |
| Huge pages for the heap and for most of the code of ONNX Runtime and NumPy | 3.36 to 3.26 ms, fleet; PSS from 17 to 52 MiB | Little gain |
| Pinning; `SCHED_BATCH` | 3.80 to 3.73 and to 3.79 ms, fleet | Little gain |
| A larger glibc thread cache | 3.04 to 6.11 ms, fleet; PSS 45 MiB | Slower |
| Debian's optimised CPython 3.11; CPython 3.13.0 | 3.01 to 2.88 ms; 3.31 to 3.29 ms and 0.6 MiB less | The operator chooses the interpreter. |

Not built: one timer per device, and merging the simulated delay with the release's timer. A wake-up costs about 70 microseconds, and they would remove at most 1.4 per frame.

ONNX Runtime's `session.set_denormal_as_zero` does not close the timing channel of subnormal weights. Without a thread pool, it sets the floating-point mode of the thread that creates the process's first session, and of no other. In that thread it also applies to Python and NumPy: `1e-308 / 100` became 0. So it would change the privacy arithmetic, and still miss a frame loop in another thread.

## Result

Both targets are missed. Alternating runs; the fleets are `examples/scenarios/one_machine.toml` with fewer devices.

| Measurement, 8 cores | Before | After |
| --- | --- | --- |
| `device_cost.py --repeat-count 1 --frame-count 105`, ms per frame | 3.89, 4.03, 3.77 | 3.39, 3.53, 3.44 |
| The same, with batched noise | 4.39, 3.97, 4.21 | 3.43, 3.25, 3.22 |
| 300 processes with one 30 s round, ms per frame | 3.68, 3.63, 3.69 | 3.10, 3.02, 3.12 |
| Their mean PSS, MiB | 18.2, 18.1, 18.3 | 16.2, 16.4, 16.5 |
| 750 processes, eligible frames offloaded; one run | 39% | 49% |
| Their mean and largest PSS after two rounds, MiB | 19.5, 20.9 | 17.6, 19.6 |
| 750 devices, up to 100 per process, with batched noise, ms per frame; one run | 3.21 | 2.23 |

An earlier run of 750 processes, with batched noise and without the arena, offloaded only 36%. At these rates the edges add 0.5 to 0.9 ms per frame.

On this machine, the device's Python logic and its event loop exceed 0.6 ms before any inference.

## With the decoy release

The goal of 2 ms beside the network and decoding is missed: [docs/cameras.md](../docs/performance.md#camera) has 6 to 8 ms. On a busy machine the largest parts were the link process (2.7 ms), the warp (1.25 ms), drawing and encoding the objects (0.7 ms), and local boxes with fusion (0.65 ms).
