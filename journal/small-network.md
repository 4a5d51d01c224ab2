# A small network for weak boards

## Problem

The large network takes about 150 ms on a Cortex-A53, where a frame has 67. The goal was a network of at most 90 MMAC and 35% of the
time, with 88% of the large one's mAP50 on the device, 85% of its tracks', and cyclist tracks within 0.15.

**This file is about the first attempt, which trained from random weights and is in commit `a905d724`. [pruned-small-network.md](pruned-small-network.md) has the packaged network.**

**The size and the time are met. All three accuracy goals are missed (bug 1061).**

| Through `dpsplit detect`, mean of three secrets | Large: device, tracks | Small |
| --- | --- | --- |
| `night_street` | 0.52, 0.31 | 0.21, 0.10 |
| `square` | 0.55, 0.40 | 0.37, 0.18 |
| `stroller` | 0.51, 0.35 | 0.12, 0.07 |
| `platform` | 0.45, 0.31 | 0.28, 0.21 |
| `crossing` | 0.37, 0.27 | 0.18, 0.07 |
| `dark_yard` | 0.89, 0.83 | 0.95, 0.87 |
| `driving` | 0.91, 0.84 | 0.50, 0.35 |
| Mean | 0.60, 0.47 | 0.37, 0.27: **62% and 56%** |
| Cyclists on `driving` | 0.89, 0.86 | 0.74, 0.34 |
| Cyclists on `crossing` | 0.07, 0.03 | 0.03, 0.03 |

None of these cameras was looked at before the weights were fixed. On the seven guiding cameras, the same weights have 94% and 81%.
**That guiding set was a mistake:** all seven are fixed cameras with few objects, where the motion planes do most of the work. The
weakness in crowds and on moving cameras was invisible until the end. It suggests poor appearance features, which the large
network has from ImageNet. The next guiding set needs such cameras, and the next report needs new ones.

## Architecture

`time_candidates.py`: int8 with random weights, the median of 400 alternating runs on a loaded Zen 5 core. Each reads 256 x 192 pixels.

| Candidate | MMAC | ms | Of the large one's 2.89 ms |
| --- | --- | --- | --- |
| Depthwise layers everywhere | 85 | 0.97 | 34% |
| Dense 3 x 3 layers only | 86 | 0.64 | 22% |
| Dense on the finest grid, bottlenecks with 3 x 3; with 5 x 5; with both | 84; 85; 85 | 0.69; 0.72; 0.72 | 24%; 25%; 25% |
| Widths that are no multiples of 16 | 79 | 0.82 | 28% |

The MMAC bind before the time does, so we took the mixed form, which has more weights per MMAC than the dense one. No other candidate was
trained. The final network has 87.7 MMAC, and took 1.00, 1.05 and 0.97 ms against 2.98, 3.27 and 2.95 (32 to 34%) on a saturated
machine. On an idle one with slower cores it took 1.7 ms against 7 (24%). The large backbone at half the input size would have kept its
ImageNet weights, but needs about 100 MMAC before the pyramid. In hindsight, a pruned copy of it may have been the better start.

## Training

A GPU was refused six times. The run had 8 to 10 shared cores for 80 minutes: about 23,000 steps, 1.3 million examples, 190,000 of them
distinct. The photographs are the large network's, compressed to 14 kB each. The loss is half labels and half the large network's outputs,
plus a regression of two of its feature maps, a cross-entropy among the classes at cyclists, and the penalty on swapped heads. The examples
have more cyclists, cyclists with exchanged upper bodies, and near people whose heads are measured in their masks. DETR recognised only 192 of the 326
cut-out cyclists again, and 72 as bicycles. **None of these changes was measured by itself.**

Guiding cameras, by replay. The large network has 0.88, 0.80, and 0.76 for cyclist tracks. *Face* is the approver's separation: 0.41 to
0.43 for the large network, and refused above about 0.64. It rests on six appearances, and is noisy.

| Steps | Change | Loss on labels | Device | Tracks | Cyclist tracks | Face |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 | The penalty rises to 3 | 123 | 0.75 | 0.60 | 0 | |
| 9,400 | More cyclists; penalty 8 | 130 | 0.80 | 0.57 | 0 | |
| 15,000 | Logits + 0.5; penalty 9; the mean of three checkpoints | 133 | 0.80 | 0.58 | 0 | 0.43 |
| 18,000 | Penalty 3, less weight on the features | 115 | 0.80 | 0.64 | 0.12 | 0.90 |
| 23,000 | Penalty 7, and the rate falls to 0: `checkpoint.safetensors` | 124 | 0.82 | 0.68 | 0.10 | 0.78 |
| | That, with logits + 0.3, and the cyclists' + 0.8 | | | 0.71 | 0.67 | 1.31 |
| | That checkpoint, with logits + 0.3 and 1,400 more steps at penalty 12 | 135 | 0.81 | 0.66 | 0.05 | 0.82 |
| | **Packaged:** 0.7 x that checkpoint + 0.3 x the weights of step 15,000 | | 0.82 | 0.64 | 0.02 | 0.60 |

- **Cyclists trade against faces.** Their boxes are often right, with scores below the emission's ramp. A higher logit gives tracks, and doubles the
  separation, probably because a head then decides between two classes. We kept the weights that the approver accepts. They are the best of three
  mixtures on that same measurement, so 0.60 is optimistic.
- The mixture is not free: on the unseen cameras, the checkpoint itself has 0.42 and 0.28 in a replay.
- **The penalty costs far more than in the large network.** The loss on labels stood still for 12,000 steps while the rate halved, and fell from
  133 to 115 within 400 steps of lowering the penalty. Its gradient came from 2 or 3 pairs per replica, and its noise may dominate Muon's
  normalised step. Next time, add it only in the last fifth, with more pairs.
- On fresh examples at step 15,000, the loss was 147 against the large network's 103, and about 133 on the buffer's.
- The audit of the packaged weights: 1.2% of 100 heads at a door. `exact_video` has 8.0% of 24 heads in 10 s, against the large network's 5.5%.

### Speed of the training

| Change | Effect |
| --- | --- |
| The large network runs once per example, in the renderer | An example takes 40 ms, and is drawn about seven times |
| Replicas add to a shared gradient without a barrier | 200 to 340 examples/s, with one more replica and fewer pairs, and a starved renderer |
| A slice of the features keeps its channels last | 235 to 158 ms per batch; mixed layouts made the element-wise kernels scalar |
| No int8 clamps until the last fifth | 19 to 14 ms per frame |
| `torch.compile` | No gain: 119 ms against 84, on a busier machine |

Convolutions take only about a fifth of a step. The rest is element-wise work, so fused kernels could give up to three times the speed.

## The product

- The small network's weights have the prefix `small.`, and its coefficients follow the large one's. `select_network` returns an ordinary model, so
  the audit, the evaluation and the approver needed no second path. The packaged large part has the digest of release 0.3's model.
- An approval covers a digest of the graphs, so a new graph file would have voided every stored approval. The digest of the large graph alone stays valid.
- A fast board trains both networks, because otherwise the small one would get only noise in a fast fleet. The small basis has rank 24 and a gradient
  of norm 0.4, so an upload grows by 16%, and the large network keeps about 0.93 of its step. The rounds' gain on real cameras was not measured again.
- An update of 8 frames took 1.1 to 1.6 s and 38 MiB beyond the process with the small network, and 2.1 to 3.6 s and 80 MiB with both, on loaded cores.
- The first limit for the large network was 20 ms. Since the small one loses cyclists, it became 40 ms, and its counts are flagged.

## What stands in the way

Compute, and pretrained appearance features. `train_on_gpu.py` should pass this whole run's examples in some minutes. The large network was not trained again.

**Open: whether the small network should precede skipped frames at all, with these weights.** The large network on one frame in four keeps about 90% of
its device mAP50, and the small one 62% on the cameras above. But a frame with the large network misses its deadline on such a board. The two were not compared
on the same cameras.
