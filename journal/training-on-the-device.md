# Training on the device without missing a frame

## Problem

One gradient over four frames takes 45 ms of CPU and about 20 MiB. The device has 15 MiB in all, and 150 ms per frame. The first version ran the gradient in a thread with niceness +10. The first simulation with rounds showed devices of 65 MiB.

## Options

`experiments/rounds/gradient_in_thread.py` is this measurement: gradients back to back for 15 s, on one core shared with four busy processes, beside a 10 ms timer that stands for the frame loop. One run each, on a shared machine.

| Design | Worst timer delay | Private memory kept | Time per gradient |
| --- | --- | --- | --- |
| No training | 39 ms | 0.9 MiB | |
| Thread, niceness +3 | 84 ms | 28.9 MiB | 0.33 s |
| Thread, niceness +10 | 122 ms | 28.9 MiB | 1.6 s |
| Thread, niceness +19 | 35 ms, but over one gradient only | 17.5 MiB | 22 s |
| Forked child, niceness +5 (chosen) | 51 ms | 0.8 MiB | 0.95 s |
| Forked child, niceness +10 | 45 ms | 0.9 MiB | 3.7 s |

The wrong guess was that a lower priority protects the frame loop. ONNX Runtime releases the interpreter lock, but the NumPy code around it does not. When the scheduler preempts the thread there, the frame loop waits until the thread runs again, and the lower its priority, the longer that takes.

`malloc_trim(0)` after each gradient cut the memory kept from 20, 20 and 31 MiB to 5.5, 5.7 and 17 MiB in three consecutive calls. That is still over the limit, and does nothing about the lock.

The child costs 3 to 4 ms in the parent for the fork, and about 12 ms more CPU for page faults. It can also be killed when it is late, which a thread cannot. Its risk is a lock that another thread holds at the fork. The child then hangs until its deadline and the update is zero, so the risk is one lost update. It closes every inherited descriptor, or a killed device could not retake the lock on its data directory.

This measurement missed one cost. A fork write-protects the parent's pages, so its next frames take page faults. That is negligible once in ten minutes, but not for 240 simulated devices on two cores with 20 s rounds; simulated-training.md has the figures and the remedy.

## When to send

A send time that follows the end of the computation would depend on the labels. So the time is drawn first, and a late gradient becomes a zero update. A second, later send time for slow devices was rejected: it leaks one bit per round. The price showed at a load average of 233 on 32 cores, when 271 gradients in two rounds were late. Each is logged on the device.

## Faults found in review

- Frames set aside added tokens to the bucket although each costs up to 2/z^2, so the bound on consecutive frames could be exceeded by a cap per round. Charging only the first frame is not enough: a window that starts at the last one sees a refilled bucket and the same cost. Each frame now pays.
- The operator's mask was applied to releases and not to training frames.
- The trainer took the round number of an edge's reply, which is unsigned, as its high-water mark. One huge number stopped training for the run. It now advances on verified parameters only.
