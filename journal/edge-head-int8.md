# The edge head in int8

## Problem

The edge has 100 microseconds per frame for everything, so the head gets about 50. The first head, exported from PyTorch
as it stood, took 330 to 410 on one core in batches of 8.

ONNX Runtime's profile showed that convolutions were under half of that. `torch.lerp` became a `Where` (38 microseconds
per frame), the pixel shuffle took 33, layout changes 20, and selecting the reply's candidates 25.

## Roofline

One `QLinearConv` in channels-last layout, for 8 frames of 12 x 16 positions, 48 to 32 channels, 3 x 3:

| Weights | Microseconds, of which 7 are the call | MMAC per microsecond |
| --- | --- | --- |
| Constants of the session | 75 | 0.31 |
| Inputs of the graph | 146 | 0.15 |
| Constants, but float32 | 301 (profiler) | 0.07 |

So a head of 7.7 MMAC needs at least 25 microseconds, and only with constant weights.

## Design

| Choice | Reason |
| --- | --- |
| The head is written against six operations with fixed ranges (`Arithmetic`) | One definition trains in floating point and exports as quantised operators, with no calibration and no layout change. |
| Weights are external initializers, filled per head digest | Graphs stay free of weights, and the session still folds and packs them. Rounds do not change the head. |
| The state stays in uint8 | 3,168 bytes per device, and no conversion |
| Candidates come from one NumPy sort of (logit, class, position) keys per batch | It replaces `TopK`, `Gather` and `ArgMax`. |
| Weights have 7 bits | On x86 without VNNI, two products of uint8 and int8 can saturate an int16. |

The result is 49 to 52 microseconds per frame in batches of 100, with payload decoding and reply packing: half the
roofline. The rest is about 45 small operators.

## Trimming the small operators

The convolutions run at 190 to 230 GMAC/s, and a plain matrix product of the best shape at 274, so they have little to
give. Microseconds for 16 frames; every change kept the replies byte-identical.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Output channels padded to a multiple of 16, which the fast kernel needs: the output layer | 53 | 25 | Yes |
| `Gather` in place of `Transpose` for the upsampling, in two profiles | 33 | 18 | Yes |
| State and inputs joined in NumPy, not by `Concat` and two placement products | 74, profiled | 22 | Yes |
| The 25 input nodes as a graph of their own, once per batch | | Not timed by itself | Yes |
| Two output columns per step, for 64 output channels | 194 | 235 | No |
| The batch folded into the image's height | 168 | 170 | No |
| Candidate and gate as one convolution | 76 | 43, before a split that we estimate at 30 | No |
| Sort keys assembled from bytes | 42 | 37 | No |

Together: from 75, 76 and 79 to 68, 68 and 70 microseconds per frame, interleaved on one core. We had expected twice that gain.

## A narrower head: rejected

Short training runs had shown no difference between widths 32 and 48. Width 32 has 4.8 MMAC and takes 56 to 59
microseconds beside the 68 to 70 above. We pruned the packaged heads to it, and trained them to imitate the originals with
the device's weights fixed (`experiments/model/distill_head*.py`). Edge mAP50, mean of three seeds:

| Head | `balanced` | `strict` | `accurate` |
| --- | --- | --- | --- |
| Width 48 | 0.866 | 0.532 | 0.960 |
| Width 32, 140,000 frames, closed loop; learning rate 0.001 and 0.003; teacher's weight 0.5, then 3 | 0.843, 0.840; 0.846, 0.846 | | |
| Width 32, 2.4 million frames: 230,000 recorded ones with new noise | 0.854 | 0.522 | 0.953 |

A gain may cost 0.005, and this costs 0.007 to 0.013. The short runs were too noisy to show it. A longer run might close the gap;
no GPU was available, and the script's GPU path has not run.

## Accuracy

`experiments/model/compare_head_precision.py` feeds the same releases of 600 clips to both forms. The int8 side also
passes through the reply format.

| Form | Loss of mAP50 against float32 |
| --- | --- |
| 8-bit weights, one class per position in the reply | 0.008 |
| 7-bit weights, one class per position | 0.006 |
| 7-bit weights, the best (class, position) pairs (chosen) | 0.002 |

We first blamed the quantisation. Most of the loss came from the reply, which dropped a position's second class, and
pedestrians and cyclists are often close in score.

## The device stays in float32

Its weights change with every round and its sessions are shared, so they are inputs, and int8 then gains little: 42
against 68 microseconds for the first layer, and 36 against 29 for the second. Holding the cells in block order gained more. Both
2 x 2 convolutions became matrix products, and with the leaner context the encoder fell from 510 to 300 microseconds.
