# Rounding noise, and the approver's refusal of the small network

## Problem

[The pruned network](pruned-small-network.md) had 76% of the large one's mAP50 on unseen cameras, and 71% in tracks. The approver accepted it only on some seeds. [Checkpoint B](pasted-heads.md) had 83% and 80%, but
the approver refused it, and it leaked more. The goals are 88% and 85%, with no more leak. There were 8 to 12 shared cores for 80 minutes. No GPU could be started.

**The new packaged weights have 79% and 74%. The approver accepts them on six seeds of six, and the attackers do no better within the error. The accuracy goals are still missed (bug 1061).**

## The limit

Eight cores trained 350 to 580 examples per second beside other work, and four more rendered 25 to 50. The result saw about 1.6 million more examples, of 145,000 distinct ones and further synthetic pairs, from the same 2,865 photographs. Without any
penalty, this network has only 0.72 on the guiding cameras, against the large one's 0.79. So the goals are near what these photographs and 89 MMAC give at any leak.

## Method

*Guiding* is the nine guiding cameras' mean, on the device and in tracks; the tracks vary by 0.015 between draws. *Face* and *plate* are the approver's separations on 64 appearances of seed 11, with other faces.
*Pedestrians* is its AP50 on that seed. *Cells* is the mean chi distance between six photographed heads' cell probabilities, scaled to 10 s, on 52 short appearances in four videos outside the held-out set.

*Cells* replaces the earlier *real* separation. That one clusters candidates with a hard threshold, and 2% of its objects gave 20 to 50% of a typical group's sum.

## What leaks

**The int8 graph's rounding was most of the variance.** Another head changes which way the activations round in its whole receptive field, and that noise is a function of the head.

| The earlier packaged weights, and B | Face | Plate | Cells |
| --- | --- | --- | --- |
| int8 | 0.62, 0.56 | 0.41, 0.36 | 1.18, 1.31 |
| Float weights and activations, with rounded outputs | 0.40, 0.36 | 0.25, 0.24 | 0.70, 0.85 |
| B with only its weights rounded | 0.36 | 0.23 | |
| B with only its activations rounded | 0.61 | 0.44 | |
| int8, only the head's own person changes | | | 0.54, 0.65 |
| int8, only the other objects change | | | 1.01, 1.13 |

The ranges are fixed, and many channels used a third of theirs. The training ran in bfloat16, so its penalty hardly saw this noise.

**The synthetic pairs were unlike the approver's scenes.** Those have an empty background, a head without the scene's lighting, and a first frame whose predecessor is another view. A moving camera has twice the separation of
a fixed one, mostly in the person's box. The earlier remedy, a weight of 20, lowered the pedestrians' scores instead.

## Training

Each stage continues the previous one. The weights are those of synthetic and other pairs. The *noise gain* multiplies a uniform noise of one int8 step in each pair's second version. The *variance* is that of a logit
in the emission's ramp, from the hidden layers' rounding, in millionths; the output's own rounding adds 186.

| Stage | Weights; noise gain | Variance | Guiding | Face, plate | Pedestrians | Cells; in float |
| --- | --- | --- | --- | --- | --- | --- |
| The earlier packaged weights | | | 0.685, 0.50 | 0.62, 0.41 | 0.69 | 1.18; 0.70 |
| B | 20, 3; 0 | 1,104 | 0.712, 0.55 | 0.56, 0.36 | 0.59 | 1.31; 0.85 |
| B after `equalize_channels.py` alone, with a clipping weight of 1 | | | 0.698, 0.54 | 0.50, 0.32 | 0.59 | 1.27 |
| From a clipping weight of 0.1, 3 minutes with `synthetic_pairs.py` and rounded activations | 6, 2; 0 | 636 | 0.693, 0.53 | 0.42, 0.34 | 0.56 | 1.48 |
| 4 minutes on four cores | 2, 0.7; 10 | About 500 | 0.703, 0.54 | 0.41, 0.32 | 0.44 | 1.58 |
| 2 minutes | 0.5, 1; 5 | | 0.714, 0.54 | 0.52, 0.28 | 0.74 | 1.54; 1.32 |
| Equalised again at 0.03; mostly near heads are pasted, and distant objects have half of the penalty; after 7 of 10 minutes | 1.2, 3; 2 | 244 | 0.696, 0.53 | 0.50, 0.29 | 0.77 | 1.20; 0.89 |
| 16 minutes, with more weight on the teacher and more moving cameras; shifted logits | 2, 2.5; 2 | 262 | 0.717, 0.55 | 0.47, 0.28 | 0.77 | 1.01; 0.80 |
| 15 minutes, and the rate falls to 0; shifted logits | 3, 1.8; 2 | | 0.718, 0.54 | 0.51, 0.29 | 0.78 | 1.07 |
| **I:** 5 minutes; half of the pairs are synthetic, and their boxes count four times; final logits | 3, 1.8; 1.5 | | 0.704, 0.55 | 0.42, 0.25 | 0.81 | 1.12; 0.86 |
| **Packaged:** 4 minutes; final logits | 2.5, 4.5; 1 | | 0.695, 0.53 | 0.42, 0.25 | 0.79 | 0.95; 0.71 |

The shifted logits are - 0.35, + 0.07 and + 0.07 from fine to coarse, and + 0.2 for cyclists. The final ones are - 0.25, + 0.17 and + 0.17, + 0.3 for cyclists, and then times 1.1. Most stages changed several things, so only the third row has one change's own gain.

Rounding the weights moves a logit by about 0.08, and the equalised network failed the test that compares int8 with float, at 0.21 against 0.2. So `write_model.py` stores the layers that rounds do not train on the int8 grid, which gives 0.13. The graph's outputs
were identical on 200 examples of 200, and the measurements below are from before that step.

## Wrong guesses

- **Less rounding noise could be spent on accuracy.** Only `known_secret` can reproduce that noise, because any other warp draws it anew. The other attackers use the float network's dependence on the head. I has a lower int8 distance than the
  earlier weights, but 9.7% for `exact_video` and 8.2% for `estimated_warp` in one run, and the stage before it, with higher logits, had 9.0% and 9.7%. **So we restored the float distance, which cost about 0.02 on the guiding cameras.** Those runs were too short to prove the need.
- **Scaling the channels would be enough.** It removed a third of the variance, and 3% of the distance.
- **A large noise gain would train the noise away faster.** It hides the head's effect from the penalty, and the float distance rose to 1.32.

## Results

The approver compares with the large network, as for a model of release 0.3. Only its scenes' seed differs between the columns. These six guided nothing, but the training's synthetic scenes now come from the same generator, **so a pass says less about real footage than before.**

| Face separation, by seed | 0, its own | 21 | 22 | 23 | 24 | 25 |
| --- | --- | --- | --- | --- | --- | --- |
| Limit | 0.65 | 0.45 | 0.50 | 0.63 | 0.47 | 0.52 |
| Earlier | 0.59 | **0.50** | **0.57** | 0.55 | **0.52** | 0.45 |
| Packaged | 0.40 | 0.31 | 0.41 | 0.42 | 0.39 | 0.35 |

Its plates have 0.20 to 0.28, and its pedestrians 0.71 to 0.86.

The held-out cameras ran through `dpsplit detect` after the weights were fixed, under three secrets. The first two columns are the earlier journals', with other secrets. The tracks' mean was 0.34 to 0.36 by secret.

| Device, tracks | Large | Earlier | Packaged |
| --- | --- | --- | --- |
| `night_street` | 0.52, 0.32 | 0.37, 0.20 | **0.30, 0.17** |
| `square` | 0.54, 0.41 | 0.40, 0.31 | 0.43, 0.30 |
| `stroller` | 0.51, 0.35 | 0.27, 0.13 | 0.36, 0.17 |
| `platform` | 0.44, 0.30 | 0.31, 0.24 | 0.34, 0.24 |
| `crossing` | 0.37, 0.25 | 0.24, 0.16 | **0.23, 0.14** |
| `dark_yard` | 0.89, 0.83 | 0.92, 0.78 | 0.93, 0.88 |
| `driving` | 0.89, 0.81 | 0.66, 0.51 | 0.69, 0.54 |
| Mean | 0.59, 0.47 | 0.45, 0.33 | 0.47, 0.35 |
| Cyclists on `driving` | 0.91, 0.78 | 0.70, 0.55 | 0.70, 0.55 |

The informed attackers had 24 heads (chance 4.2%) and six appearances. Each cell has the percentage in 10 s of the audit as shipped, and then of two runs with three times the trials and no controls, under two secrets. The means are weighted by
trials, and have a standard error of about 0.4, or 0.7 in the last row, without the variance between secrets. Two appearances are from `stroller`, so that camera's leak, but not its accuracy, guided the last stage.

| Attacker | Earlier | Mean | Packaged | Mean |
| --- | --- | --- | --- | --- |
| `path` | 4.0; 4.5, 4.2 | 4.3 | 3.5; 4.1, 3.5 | 3.8 |
| `blurred_copy` | 6.2; 5.2, 6.7 | 6.0 | 5.7; 5.1, 5.2 | 5.2 |
| `exact_video` | 5.9; 6.0, 7.1 | 6.5 | **9.0**; 6.7, 5.6 | 6.6 |
| `estimated_warp` | 5.7; 6.5, 7.3 | 6.7 | 7.1; 7.6, 6.5 | 7.1 |
| `known_secret` | 25.3; 24.4, 28.6 | 26.3 | 20.8; 22.2, 20.2 | 21.1 |

At a door, 1.2% ± 0.1 of 100 heads are identified, against 1.0% ± 0.1, in one run each.

## What stands in the way

At an equal float distance, this training gained only 0.01 and 0.03 on the guiding cameras. The loss is on near people and moving cameras: `promenade` has 0.46 against the large network's 0.67, and 0.51 without a penalty. More photographs, and real video with
a licence that allows packaging, are untried. The large network was not trained again. Its rounding noise was not measured, and the same scaling may lower its `known_secret` rate.
