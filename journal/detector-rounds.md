# Rounds that train the detector

## Problem

The rounds of release 0.2 trained the encoders, which no longer exist, and gained under 0.01 on real footage. The goal for the detector
was 0.04 of mAP50 on the participants' later frames, without labels, with no class losing over 0.03.

## Method

`benchmarks/federated_gain.py`: ten real cameras in two groups, 32 rounds with the noise of 1,500 devices, and rho 8 in all. The sweeps
took 10 to 24 gradients per round, one run each, so differences below about 0.01 mean nothing. Nine cameras have enough labels, which
are model-labelled except for PETS. All 15 cyclist labels are of one camera, so that class's figures say little. The teacher was
chosen on the first 60% of these cameras' frames, and the scores are of the last 35%.

## What was tried

| Network (its mAP50) | Labels | Participants | Others |
| --- | --- | --- | --- |
| The fixed cameras' network of 0.2 (0.63) | Its own, plus a scale of 2 or 0.5 | +0.053 | +0.039 |
| | The same, with a random view (`experiments/federated/augmentation.py`) | +0.057 | +0.044 |
| | The same as the first, with 200 devices | +0.032 | +0.029 |
| | The same as the first, default schedule (rho 1.6) | +0.041 | +0.031 |
| | The server alone, on synthetic clips | -0.013 | |
| Appearance and motion, early weights (0.78) | Its own, plus a scale of 2 or 0.5 | -0.004 | -0.006 |
| | With a random view | +0.007 | -0.003 |
| | With thresholds of 0.38 and 0.15 in place of 0.5 and 0.3 | -0.013 | -0.006 |
| | Those thresholds and a random view; then also 40% of the step | -0.014; -0.004 | -0.002; 0.000 |
| | The reference labels | +0.054 | +0.007 |
| Second weights (0.78) | **Small objects from a scale of 1.5 alone** | +0.032 | +0.009 |
| | With a random view; with one that mostly shrinks | +0.027; +0.033 | +0.007; +0.015 |
| | Without the anchor | +0.028 | +0.010 |

The better network first seemed to leave nothing to learn. The run with reference labels showed that the labels were the limit, and not
the noise or the basis. So the teachers were scored directly, on the second weights:

| Teacher | mAP50 |
| --- | --- |
| The network itself | 0.684 |
| Averaged with its mirror image | 0.680 |
| At a scale of 2; the same from the source's pixels | 0.650; 0.653 |
| At a scale of 1.5 | 0.715 |
| Its own boxes, plus the small ones of scale 2 | 0.713 |
| Large boxes from scale 1, small ones from 1.5 (chosen) | 0.732 |
| The same, from averages of four views | 0.732 |

The weights changed together with the teacher, so the step from -0.004 to +0.032 is not the teacher's alone. The random view gained
nothing beyond the noise, and was left out.

## The final weights

With the packaged weights (0.80), the participants gain 0.025, which misses the goal of 0.04. The worst class loses 0.005. The default
schedule gains the same 0.025 for a fifth of the budget, so noise is not the limit. The validation on synthetic clips applied only 0.71
and 0.81 of the planned schedule's steps on average, and 0.38 of the server-only control's, which gained 0.002. A looser tolerance was not
tried. The approver accepted all six final models.

A running fleet in fog gained nothing (tracks 0.927 to 0.928, replies 0.859 to 0.842). The device already scores 0.95 there, although it
was not trained on fog. That run shared its cores with a load average above 100, so some of its updates may have been late, and zero.

## The optimiser

The coefficients take plain steps, with a slow decay and no momentum, so the optimiser has no state in the store. The first rate fell
with the 0.75th power of the noise. Under the default schedule, whose noise multiplier grows without end, the coefficients' noise then
grows without end too. The rate now falls with the square of the noise multiplier. A test follows 3,000 rounds of pure noise.

## Cost

An update takes about 0.45 s of one core: 0.16 s for the labels, and 70 ms for each frame's gradient. Forward convolutions in place of
ONNX Runtime's `ConvTranspose`, and matrix products for the weight gradients, gained nothing measurable (72 and 87 ms against 81 ms, on
a shared machine), and were reverted. The coordinator validates on 16 frames instead of 32.

## Cyclists and the step

The base weights' labels miss many cyclists, so the priority class is never trained towards absence. `dpsplit train` estimates the basis so that it whitens the gradients. The step falls to zero in the second half of `planned_round_count`. One that fails the validation is halved, twice at most, and then dropped.

The fleet in fog is `dpsplit simulate examples/scenarios/fog_rounds.toml --output-dir fog`, which commits 16 versions from 600 devices. `dpsplit evaluate --condition fog --clip-count 96 --model fog/history/final.safetensors` scores it.
