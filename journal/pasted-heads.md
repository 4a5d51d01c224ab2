# Pairs of pasted heads for the small network

## Problem

[The pruned network](pruned-small-network.md) has 76% of the large one's mAP50 on unseen cameras, and 71% in tracks. The goals are 88% and 85%. Its penalty on repainted heads
was the suspected cause, and the approver accepted its weights on only one seed of four. There were six shared cores for 80 minutes. A GPU was asked for three times, and none
could be started.

**The result has 83% and 80%, but the approver refuses it, and informed attackers do better against it. The packaged weights are unchanged, and bug 1061 stays.** [A later training](rounding-noise.md) continued from it, and is packaged.

## The limit

Six cores trained 350 to 450 examples per second and rendered 25 to 80. The result saw about 1.4 million more examples, of 250,000 distinct ones, from the same 2,865 photographs. The label
loss did not fall after the first ten minutes, and the guiding cameras hardly improved with time. So the penalty's weight and the output biases decided more than the duration.

## Method

`experiments/small_network/identity_pairs.py` pastes two of 788 photographed heads, two synthetic ones, or two plates into the frame, the previous frame and, for a still object, the background. It then
computes the motion planes again. Examples outside the pairs keep their own heads, so that a pasted one is no sign of an object.

*Guiding* is the nine guiding cameras' mean, on the device and in tracks; the tracks vary by 0.015 between draws. *Face* and *plate* are the approver's separations on 48 appearances of another seed, with
other faces. *Real* is that of short appearances in four videos outside the held-out set, with photographed heads. *Pedestrians* is the approver's AP50 on synthetic clips of another seed, which counts only scores from 0.45.

| Weights | Guiding | Face, plate | Real | Pedestrians |
| --- | --- | --- | --- | --- |
| The large network | 0.79, 0.65 | 0.34, 0.29 | 1.41 | 0.90 |
| The packaged small one | 0.69, 0.50 | 0.67, 0.40 | 1.24 | 0.69 |
| The start: the first training, without a penalty | 0.72, 0.48 | 1.30, 0.80 | 3.14 | |
| Pasted heads, with weights of 2.7 for synthetic pairs and 5.3 for the others, after 15 minutes | 0.67, 0.52 | 0.63, 0.33 | 1.36 | |
| From the start, a penalty on the release in place of that, after 5 minutes | 0.68, 0.53 | 0.75, 0.61 | 2.14 | |
| From a mixture of those, weights of 10 and 4.5, after 25 minutes; shifted logits | 0.67, 0.48 | 0.57, 0.35 | 1.34 | |
| Mixed with the earlier trainings, weights of 20 and 3, the rate falling to 0 in 28 minutes; shifted logits | 0.70, 0.51 | 0.35, 0.36 | 1.21 | |
| **A:** 0.8 x that stage + 0.1 x the previous one + 0.1 x the start; logits - 0.6, - 0.3 and - 0.3 from fine to coarse | 0.71, 0.53 | 0.45, 0.34 | 1.35 | 0.44 |
| **B:** the same with - 0.35, + 0.07 and + 0.07 | 0.71, 0.56 | 0.58, 0.38 | 1.48 | 0.59 |

The cyclists' logit is 0.2 higher in A, and 0.1 in B.

## Wrong guesses

- **Pasted heads would remove most of the penalty's cost.** At the same separations, they gained at most 0.02 in tracks. The moving cameras still lost a third of their mAP50 within ten minutes: the scores of near people fell
  from about 0.8 to 0.5, below those of distant clutter.
- **Only the release needs to be invariant.** `release_penalty.py` is a differentiable copy of the emission, so it ignores candidates that lose to a rival. Its real separation was 57% higher, for 0.01 in
  accuracy, and its label loss was higher too. Its gradient comes from a few candidates, and is probably too noisy. It had only five minutes and one weight.
- **A low synthetic separation meant invariance.** The weight of 20 lowered the synthetic pedestrians' scores out of the emission's ramp. We did not measure their AP50 until the approver refused A for it.

## The approver

It compares the small network with the large one. On its own scenes it needs a pedestrians' AP50 of 0.557, and separations of at most 0.65 and 0.39.

| | Pedestrians | Face, plate | Seeds within both separations' limits |
| --- | --- | --- | --- |
| Packaged | 0.76 | 0.59, 0.31 | Its own, and none of three others |
| A | **0.43** | 0.51, 0.38 | Its own, and two of five others |
| B | 0.58 | **0.67, 0.41** | One of five others |

B was chosen on the other seed after A's refusal. A shift between them might pass, but only as a choice on the approver's own scenes, so we did not try one. With frozen scores, the face separation of the 25-minute stage was 0.47 against the
large network's 0.29, and with frozen boxes 0.34 against 0.25. **So boxes that move with the head stand in the way, and no shift of the logits changes those.**

## B on the held-out cameras

It ran on them after it was fixed. These are means of the same three secrets through `dpsplit detect`; the first two columns are the earlier journal's.

| Device, tracks | Large | Packaged | B |
| --- | --- | --- | --- |
| `night_street` | 0.52, 0.32 | 0.37, 0.20 | 0.38, 0.24 |
| `square` | 0.54, 0.41 | 0.40, 0.31 | 0.43, 0.32 |
| `stroller` | 0.51, 0.35 | 0.27, 0.13 | 0.37, 0.21 |
| `platform` | 0.44, 0.30 | 0.31, 0.24 | 0.32, 0.23 |
| `crossing` | 0.37, 0.25 | 0.24, 0.16 | 0.26, 0.18 |
| `dark_yard` | 0.89, 0.83 | 0.92, 0.78 | 0.92, 0.90 |
| `driving` | 0.89, 0.81 | 0.66, 0.51 | 0.76, 0.56 |
| Mean | 0.59, 0.47 | 0.45, 0.33 | 0.49, 0.38: **83% and 80%** |
| Cyclists on `driving` | 0.91, 0.78 | 0.70, 0.55 | 0.71, 0.56 |

| Identified in 10 s, one run each | Large | Packaged | B |
| --- | --- | --- | --- |
| A door, 100 heads | | 1.0% | 1.3% ± 0.2 |
| `path`, 24 heads | 4.3% | 4.0% | 4.3% |
| `blurred_copy` | 4.3% | 6.2% | **7.8%** |
| `exact_video` | 7.6% | 5.9% | 7.6% |
| `estimated_warp` | 8.2% | 5.7% | 7.1% |
| `known_secret` | 24.1% | 25.3% | **29.5%** |

The audit's heads and the training's both come from Open Images, and we did not check that they are disjoint. The large network was not trained again.
