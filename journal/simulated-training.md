# Gradients in a simulated fleet

## Problem

A fleet of 240 device processes at 1 frame/s, with a round every 20 s, must fit two cores. It did not: on two cores of
a busy machine, 30% of the eligible frames were offloaded, and both rounds aborted. `perf` put 43% of the time in the
kernel: 10% in `fork`, 9% in `exit` and 18% in page faults.

A camera forks a child for each gradient (training-on-the-device.md), once in ten minutes. The simulation does that 28
times a second on two cores. Per gradient, on that machine:

| Part | CPU | Priority |
| --- | --- | --- |
| The gradient in a warm process, with the page faults of its arrays | 30 to 45 ms | |
| The child as a whole, with its copies of the parent's pages and its exit | 76 ms | low |
| `fork` in the parent, with 85 MiB of anonymous memory | 10 ms | the frame loop's |
| About 2,000 more page faults in the parent, whose pages the fork write-protected | about 15 ms | the frame loop's |

## Options

Eligible frames offloaded on two cores, one run each.

| Design | Busy machine | Quiet machine |
| --- | --- | --- |
| Forked child, niceness +5 | 35%, no version | 79.6%, two versions |
| Forked child under `SCHED_IDLE` | 31%, no version | |
| A thread; only the ONNX call at low priority; `malloc_trim` afterwards | 8%, no version | |
| A pool of trainer processes for the host (chosen) | 40%, no version | 91.5%, two versions |

- **Wrong guess: the children's priority.** `SCHED_IDLE` cut the children to a tenth of their CPU and gained nothing,
  because the fork and the page faults run in the parent.
- **Wrong guess: a thread is cheaper, so it is better.** It lost by a wide margin. The likely cause is the one that
  ruled it out on the camera: under saturation, a starved thread that holds the interpreter lock stalls the frame loop.
- **The pool** receives timestamps and labels, and reads the pixels from the shared frame bank. A test holds its update
  equal to the forked child's. It is a departure from the camera, so `fleet.forks_for_training` keeps the fork, and one
  cluster test runs with it.

The gradient later fell to about 7 ms, which leaves the fork a still larger share.
