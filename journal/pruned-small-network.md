# The small network as a pruned copy of the large one

## Problem

[The first small network](small-network.md) had 62% of the large one's mAP50 on unseen cameras, and 56% for its tracks. The goals are 88% and 85%, cyclist
tracks within 0.15, 35% of the time, 2% at a door, and no attacker better than against the large network. There were 10 shared cores for 80 minutes. A GPU was
asked for five times, and none could be started.

**The time and the door are met. The three accuracy goals are still missed (bug 1061), by about half as much.**

| Through `dpsplit detect`, mean of three secrets | Large: device, tracks | First small network | Pruned |
| --- | --- | --- | --- |
| `night_street` | 0.52, 0.32 | 0.21, 0.10 | 0.37, 0.20 |
| `square` | 0.54, 0.41 | 0.37, 0.18 | 0.40, 0.31 |
| `stroller` | 0.51, 0.35 | 0.12, 0.07 | 0.27, 0.13 |
| `platform` | 0.44, 0.30 | 0.28, 0.21 | 0.31, 0.24 |
| `crossing` | 0.37, 0.25 | 0.18, 0.07 | 0.24, 0.16 |
| `dark_yard` | 0.89, 0.83 | 0.95, 0.87 | **0.92, 0.78** |
| `driving` | 0.89, 0.81 | 0.50, 0.35 | 0.66, 0.51 |
| Mean | 0.59, 0.47 | 0.37, 0.27 | 0.45, 0.33: **76% and 71%** |
| Cyclists on `driving` | 0.91, 0.78 | 0.74, 0.34 | 0.70, 0.55 |
| Time, in six alternating runs of 300 calls | 100% | 25 to 28% | 25 to 29% |

The middle column's accuracy is from the earlier journal, with other secrets. No weights were run on these cameras until the packaged ones were fixed, but the first
network's failures on them suggested the direction. `dark_yard` got worse.

**Guiding cameras:** `pets`, `car_park`, `hall`, `freeway`, `motorway`, `aisle`, the crowd `shopping_street`, and the moving `sidewalk` and `promenade`. For cyclists,
80 stills of CamVid's other splits were zoomed into short drives; some are from the same drive as `driving`. *Guiding* below is the nine cameras' mean in a replay: 0.79 and 0.66 for the
large network, and 0.63 and 0.43 for the first small one. The tracks' mean varies by about 0.015 between draws.

## The start

The decisive measurement took a minute: **the large network, untrained for it, on the small one's image.** *Four* is the device's mAP50 on `pets` and the three new cameras.

| Network | MMAC | Four | `sidewalk` |
| --- | --- | --- | --- |
| Large | 524 | 0.71 | 0.62 |
| The first small one, after 1.3 million examples | 88 | 0.49 | 0.29 |
| The large one at half the size, without the finest grid | 131 | 0.59 | 0.52 |
| That, pruned and refitted, without training | 89 | 0.34 | 0.28 |
| Pruned, after 15,000 examples | 89 | 0.54 | 0.48 |

At half the size, each stage has twice its stride. So the large network's fine and middle heads become the middle and coarse ones, its last stage only gives context, and
a new fine grid of 4 MMAC reads the motion planes and the middle grid. A 16:9 picture has 9 coarse rows and 5 context rows, so the graph crops after upsampling. The exporter
folded that crop into a constant, and the graph failed on 16:9 until the two operators were hidden from its optimiser.

Channels are chosen greedily by the variance that they explain in the next layer. Each layer is then a least-squares fit on the pruned network's own inputs. The stem has one layer
where the large network has two. Nine of its 32 channels were almost never active, and giving them the best outputs of the second layer raised the next layer's fit from 0.77 to 0.93 of the variance.

## Training

| Examples so far | Stage | Guiding | *Face*: synthetic, real |
| --- | --- | --- | --- |
| 70,000 | Rate 4e-4 | 0.68, 0.47 | |
| 320,000 | Rate 8e-4, falling | 0.69, 0.49 | 1.72 |
| | The same weights **without the first network's logit offset** (0.6 lower) | 0.69, 0.53 | 1.23 |
| 1,200,000 | The end of the first training | 0.70, 0.55 | 1.67, 3.00 |
| 1,370,000 | Pairs with weight 6, then 10; half of them synthetic | 0.66, 0.46 | 0.58, 1.19 |
| 1,520,000 | Weight 9; the detection loss on both frames of a pair; coarse logits 0.6 higher | 0.68, 0.50 | 0.94, 1.78 |
| 1,950,000 | Coarse logits 0.3 higher; the cyclists' loss from 0.25 to 0.08; the rate falls to 0 | 0.66, 0.50 | 0.61, 1.52 |
| | **Packaged:** 0.8 x that + 0.2 x the first training; logits - 0.4, - 0.2 and - 0.35 from fine to coarse | 0.69, 0.51 | 0.59, 1.27 |

*Face* is the approver's separation, on its own synthetic appearances, and on 20 short real ones with photographed heads. The large network has 0.43 and 1.48, and the approver's limit is 0.65.

- **The logit offset had the wrong sign.** It was meant to lift weak objects into the emission's ramp. But a release holds five boxes, and false ones displace true ones. 0.3 more gave tracks
  of 0.45. The mechanism is deleted.
- **A rate of 3e-3 erased the inherited weights.** After 130,000 examples the guiding figures were 0.55 and 0.38, activations had doubled or more, and up to 56% of a layer was saturated.
  A two-minute sweep had preferred that rate by its loss. We changed the rate, its scaling by a layer's input count, the weight decay, the stem and the next item together.
- The teacher's int8 logits stop at - 6. As a target, that is up to 30 objects of background in a frame, so saturated logits count as - 8.
- The collages' moving cameras gave each object's outline away, and their backgrounds looked nothing like real ones. Half of the collages now have a moving camera, 55% of those a rigid scene, and driving ones have
  parallax and a median of earlier views. **This was not measured by itself,** and neither was SOAP against Muon.
- From one checkpoint, over 16,000 to 24,000 examples at weight 6, the product's penalty gave 0.68 and 0.42. Lifting it for distant objects gave 0.66 and 0.50. Also detaching a pair's mean logit gave 0.70 and 0.55.
  But the real separations were 1.17, 1.64 and 1.96. **We had hoped for a better trade, and mostly moved along the same one:** tracks of about 0.45 at 1.2, 0.50 at 1.6, and 0.55 at 2.
- On real heads, the excess leak is in the scores: 1.43 against the large network's 0.71 with frozen boxes, and 0.87 against 0.95 with frozen scores. An uncertain detector has more scores, and more duplicates of
  another class, inside the ramp. The cyclists' loss adds such duplicates: a cyclist logit 0.4 higher took the synthetic separation from 0.62 to 0.84.

### Speed

| Step, per example on one loaded core | ms |
| --- | --- |
| Eager, with colours and conversions in PyTorch | 15.3 |
| `torch.compile` of everything; its own kernels took 9 ms | 14.4 |
| Inputs in Numba, clamps in place, only the loss compiled | 6.2, and 0.4 for the batch |
| The same while all cores train | 10 to 13 |

A step has 0.53 GFLOP per example, which is under 1 ms of AMX. oneDNN's convolutions take 3 ms, since the layers are narrow, and the clamps 1 ms. Batch sizes from 8 to 32 and huge pages made no difference beyond the noise.

## Rounds

Five rounds in synthetic fog lowered the first small network's loss by 4 to 5%, and this one's by only 1%, with the same layers. Each cell has two runs.

| Rounds train | Coefficients | Loss, relative to the base model's |
| --- | --- | --- |
| The pyramid | 3,312 | 0.990, 0.987 |
| The pyramid, at rank 32 in place of 24 | 4,912 | 0.985, 0.983 |
| Also `motion_input` and the context | 4,848 | 0.985, 0.983 |
| Also two projections and two upsamplings | 5,616 | 0.973, 0.971 |
| **Also `motion_input`, `appearance` and `stem`** | 4,848 | 0.948, 0.948 |

Fog changes the first layers' inputs. The price is a backward pass through the whole network: a frame's gradient takes 19 to 26 ms against the first network's 11 to 12, in three
alternating runs, with under 10 MiB for either. An upload has 27,376 values in place of 26,064. The rounds' gain on real cameras was not measured.

## Privacy

| One run each | Large | Pruned |
| --- | --- | --- |
| A door, 100 heads, 8,800 trials | | 1.0% ± 0.1 |
| `path`, 24 heads (chance 4.2%), 1,152 trials, with a standard error of 0.6 to 1.3 | 4.3% | 4.0% |
| `blurred_copy` | 4.3% | **6.2%** |
| `exact_video` | 7.6% | 5.9% |
| `estimated_warp` | 8.2% | 5.7% |
| `known_secret` | 24.1% | 25.3% |

`blurred_copy` is two standard errors higher; an earlier run of the large network had 6.9%. Five of the six appearances, and six of the heads, also served the real separation that guided the mixture. The heads are cut from Open Images photographs like the training's.

**The approver accepts these weights, but they are a choice among about 30 mixtures and shifts on its own measurement.** With three other seeds of its scenes, the face separation is 0.57 to 0.62, so that figure holds. The large network
then has only 0.27 to 0.38, so the relative limit would refuse the small one each time. Plates have 0.32 to 0.62, against 0.22 to 0.26.

## What stands in the way

**The penalty.** In a replay of the unseen cameras, after the weights were fixed, the first training's result has 0.55 and 0.39, and the packaged weights have 0.50 and 0.34. On `stroller` it is 0.55 against 0.37. Its
real separation is twice the large network's, so it cannot ship. A repainted head is a far larger change than another head, and invariance to it removes the best evidence of a near person.
[Pairs of two photographed heads](pasted-heads.md) were tried later. The loss was also still falling after 2 million examples of 180,000 distinct ones. The large network was not trained again.
