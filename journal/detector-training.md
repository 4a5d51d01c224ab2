# Training the detector

## Problem

The head is recurrent, the encoder sits inside its feedback loop, and the encoder's gradient passes through noise that
is larger than the signal. No GPU was available for a training run, and one CPU core trains 300 frames/s.

## Optimiser

Edge mAP50 at epsilon 8 on moving cameras after 3,000 steps of 96 frames. [detector-architecture.md](detector-architecture.md)
has the method and the two designs. Several values in a cell are seeds.

| Change, each by itself | Edge | Local |
| --- | --- | --- |
| First design, Adam for everything | 0.42, 0.38 | 0.86 |
| First design, Muon for the matrices | 0.46, 0.49, 0.51 | 0.91 |
| First design with row colours, learning rate 0.004, 0.008, 0.016, 0.03 | 0.57; 0.53; 0.25; 0.00 | 0.90; 0.91; 0.87; 0.01 |
| Second design, learning rate 0.001, 0.002, 0.004 | 0.41; 0.49; 0.56 | 0.78; 0.87; 0.90 |
| Learning rate 0.008 with weight decay 0.3 | 0.55 | 0.91 |
| Weight decay 0.03 or 0.3 instead of 0.1 | 0.56; 0.56 | 0.89; 0.90 |
| Adam's rate x 0.3 or x 3 | 0.45; 0.56 | 0.89; 0.90 |
| Backpropagation through 6 or 24 frames instead of 12 | 0.56; 0.58 | 0.90; 0.90 |
| No device loss at all | 0.51 | |
| Noise rises from 20% over the first 60% of the steps | 0.58 | 0.90 |
| The same at epsilon 2 | 0.19, against 0.10 | 0.90 |
| Four times the batch, 2,520 steps | 0.65 | 0.92 |

The recipe is a learning rate of 0.006, between the two that worked, with weight decay 0.1. The noise warm-up applies to
runs that start from random weights. We expected the device's loss to compete with the edge's for the encoder; it did not.

There is no normalisation layer: batch statistics do not fit a recurrence, and a cell's scale must not depend on others.
Instead the first layer reads a fixed, whitened cosine transform of the cell, which folds into its weights at export.

A fixed pool of 2,200 clips was too small: the local-only model scored 0.956 on fixed cameras at both 3,000 and 9,000
steps. Training now renders a new clip every second step.

## Parallelism

The last row of the table gained more than any change of the head, so batch size became the goal.

| Option | Seconds per step | Cameras per step |
| --- | --- | --- |
| One process, one thread | 0.29 | 8 |
| One process, four threads | 0.30 | 8 |
| 8 processes on a host, gradients averaged at each step (chosen) | 0.23 to 0.38, by host | 32 |
| 32 processes on 4 hosts, gradients averaged at each step | 0.71 | 128 |
| Hosts average their weights 400 times in a run (chosen) | as one host | 32 per host |

The operations are too small for threads. Across hosts, each step waited for the network and for the slowest host.

The GPU path captures a step as a CUDA graph, and runs several networks on separate streams. One network's steps
ran on an H200 at 13.7 ms for 48 cameras, or 42,000 frames/s. The whole command has never run on a GPU.

## The final runs

Ten networks trained side by side for 34 minutes, on 1 to 6 hosts each. One evaluation seed, `balanced`:

| Progress | Edge, fixed | Edge, moving | Fused | Best local-only |
| --- | --- | --- | --- | --- |
| 45%, before most of the learning rate's decay | 0.921 | 0.718 | 0.955 | 0.955 |
| 100% | 0.950 | 0.757 | 0.959 | 0.963 |

A model trained for epsilon 24 on one host per network scored 0.934 at the edge there, and the `accurate` model, with 2 and 3
hosts, 0.940. So epsilons between the profiles use the next profile's model.

**Missed: a fused result 0.03 above the local-only model at `accurate`, or 0.02 above at any epsilon.** The gain is 0.003.
The training that lifted the edge also lifted the local-only model to 0.963, so 0.03 more means 0.993, and the split model
reaches only 0.968 without any noise. `experiments/model/measure_occlusion.py` shows what remains:

| Visible part of the object | Share of objects | Local-only recall |
| --- | --- | --- |
| Over 90% | 74.7% | 0.994 |
| 50 to 90% | 18.4% | 0.954 |
| Under 50% | 6.9% | 0.79 |

**Still weak: a split model with no edge, outside daylight.** It scores 0.71 in fog, against 0.88 for the local-only model
and 0.92 when fused. The likely cause is that its encoder normally gets the lighting from the context.
