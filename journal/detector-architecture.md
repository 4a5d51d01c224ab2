# The detector's architecture

## Problem

At epsilon 8 one release shows an object only faintly, so the edge must add up evidence over many frames.
A prototype with a stack of 8 releases reached mAP50 0.85 on fixed cameras and 0.47 to 0.58 on moving ones. The goals
were 0.90 and 0.72, with at most 10 million multiply-accumulates (MMAC) on each side and a payload of at most 1 KiB.

A moving camera is harder because a 4 x 4 cell cannot tell an object from the street without knowing the street.

## Method

About 250 runs, each on one CPU core, with floating-point noise at epsilon 8. A short run is 3,000 steps of 96 frames.
Every row is in `experiments/model/`, in the `results*.jsonl` files. Seeds differ by up to 0.05 in the first design and
0.025 in the second, so a single run shows only differences above about 0.03. Several values in a cell are seeds.

The two designs were scored differently: the first on 96 clips from their first frame, the second on 320 other clips
after 30 frames. Compare within a table only.

## First design: floating point, learning rate 0.008

Edge mAP50.

| Change, each by itself | Moving | Fixed |
| --- | --- | --- |
| One release, no state | 0.27 | 0.60 |
| Gated convolutional state, no feedback | 0.48, 0.43 | 0.87 |
| State, and a learned context for each row, fed back to the encoder (the base of the rows below) | 0.46, 0.49, 0.51 | not finished |
| The context's first three values are each row's colour, subtracted from the pixels | 0.53, 0.52, 0.57 | |
| A learned shift for each state channel | 0.51, 0.50 | 0.88 |
| State warped by a predicted flow | 0.52, 0.46 | |
| 48 linear shift-and-add channels, one velocity each | 0.43, 0.46 | 0.88 |
| A linear 3 x 3 path from state to state | 0.50, 0.50 | 0.88 |
| Absolute instead of signed difference from the reference (no feedback) | | 0.86 against 0.87 |

At 6,000 steps on moving cameras: no feedback 0.52, learned context 0.57, row colours 0.62. On top of row colours, the
four ways of moving the state gave 0.63, 0.60, 0.62 and 0.62.

**The wrong guess was motion.** We expected explicit velocity handling to matter most, and none of it beat a plain 3 x 3
recurrence. We also expected the absolute difference to be needed. The signed one is as good, and it is linear, so the
reference image folds into a bias per cell and costs no multiplication.

**Feedback was the gain.** A row of 256 cells has a far better signal-to-noise ratio than an object, so the edge can
estimate the road's and the pavement's colour. Sent back, that estimate is a coarse reference image for a camera that has
none. It is a function of earlier releases, so it costs no privacy.

## Second design: bounded activations for int8, learning rate 0.004

| Change, each by itself | Moving | Fixed |
| --- | --- | --- |
| **Chosen:** state of 16 channels, row colours, 4 cell channels, 5 values, kernel of 12 cells | 0.58, 0.55, 0.56 | 0.88, 0.89 |
| No feedback | 0.45, 0.45 | 0.88, 0.89 |
| No feedback and no state | 0.29 | 0.59 |
| Feedback, but no loss that teaches it the colours | 0.52, 0.50 | 0.88 |
| State of 24 or 32 channels | 0.57; 0.53, 0.56 | 0.90 (32) |
| Head of width 32 or 64 instead of 48 | 0.57; 0.54 | |
| A global average added to the head's features | 0.55, 0.53 | 0.88 |
| First kernel 3 x 5 | 0.44, 0.54 | |
| Shift per channel; flow; dense 1 x 3 shift | 0.55, 0.54; 0.57, 0.54; 0.47, 0.48 | 0.87; none; 0.85 |
| 8 or 10 values per position (needs 4-bit codes) | 0.55, 0.55; 0.55 | 0.88 (8) |
| 8 cell channels and 10 values | 0.57 | |
| Kernel of 20 cells | 0.57, 0.55 | 0.89 |
| Encoder 16-16, 32-16, 24-24 or 48-32 instead of 24-16 | 0.51; 0.57; 0.56; 0.60 | 0.88 (16-16) |

With four times the batch, feedback still gave 0.64 against 0.60, although the run without it had 40% more steps.
On fixed cameras it gains nothing. It stays there so that both camera types share one head graph.

Two changes did help elsewhere, and were left out because the device is at 9.9 MMAC:

| Change | Gain | Cost |
| --- | --- | --- |
| Kernel of 20 cells | 0.19 to 0.23 at epsilon 2, moving | 1.0 MMAC |
| 8 cell channels and 10 values | 0.86 to 0.88 at epsilon 64, moving | 1.9 MMAC, and 4-bit codes |

Each camera type has its own weights, since the prototype lost 0.1 on moving cameras by sharing them. We did not measure
that again. Not tried: distillation, a context with columns, masking predicted heads.

## The local head

Local-only mAP50 on moving cameras at 6,000 steps, for splits of the same 10 MMAC.

| Encoder widths | Local widths | mAP50 |
| --- | --- | --- |
| 24-16 (chosen) | 24-24-24 | 0.924, 0.920 |
| 16-16 | 16-32-32 | 0.920 |
| 16-16 | 32-32-16 | 0.922 |
| 16-16 | 32-24-24 | 0.909 |
| 16 | 24-32-32 | 0.918 |

No other split was better, so the baseline has the split model's device architecture.

The fusion is the local head's last stage, with the reply as one more input. With an empty reply it is the local
detector, so it costs no extra arithmetic, and training drops replies so that it cannot come to depend on them.

The first weights scored 0.844 without an edge and 0.866 with one, at a noise level where the reply's boxes add little,
which suggested that the encoder relied on the context. A third loss term now trains the device with neither context nor reply.
