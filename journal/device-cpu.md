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

Not built: an 8-bit first layer, which would drop a 590 KB temporary, and a float32 projection, which would save about 25 microseconds and complicate the proof of exactness.

The Python loop makes decoding time depend more on the frame. A review had asked for the opposite. Constant-work decoding would not close that channel, because video decoding and training share the processor, so docs/privacy.md states it as outside the guarantee.

## Result

The target is missed by a wide margin; docs/performance.md has the figure. Reaching it on such a machine needs the frame path in about 30 calls, which in practice means compiled code of our own.
