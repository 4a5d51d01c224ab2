# Real footage

## Problem

Every accuracy figure came from synthetic scenes. PETS and CamVid test whether the design carries over.

## What was tried

| Step | Result (mAP50) |
| --- | --- |
| The packaged model, untrained on real images | PETS: edge 0.000, fused 0.000. CamVid video: 0.000, 0.005. |
| 134 steps on PETS, first architecture | Edge 0.15, fused 0.73. The local head adapts far sooner than the edge. |
| 2,720 steps on PETS | Edge 0.52, 0.54, 0.51 in three evaluations; fused 0.89; local-only 0.89. |
| 3,000 steps on CamVid, `balanced` | Edge 0.01 to 0.02 on video and on stills. |

On CamVid the `balanced` model scored 0.01 even when run without noise, which looked like a fault in the quantised head.
It was not: models trained for `accurate` and for no noise reach 0.19 and 0.34 through the same path. At epsilon 8 the
head learns almost nothing there. Likely causes, not separated by an experiment: a region of 36 cells, objects not much
larger than that region, no reference image, and training motion that is only a pan across a still.

It follows that running a noisy model without noise is a poor `noise_free` baseline (0.01 against 0.34). `evaluate` uses
it only when no better one is given, and the reported figures all use a model trained without noise.

The training images score little better than the test images (`accurate`: fused 0.28 against 0.22), so CamVid is limited
by training time or capacity more than by overfitting.

## The region was too small

Those PETS runs protected 9 x 9 pixels, while a camera never protects fewer than 13 x 13. `train` and `evaluate` now use the
camera's rule. Both profiles were trained again from their packaged models (`--camera fixed`, 3,000 steps, 21 minutes on one
core), and evaluated three times with each region:

| Edge mAP50 | 13 x 13, as a camera runs it | The same weights at 9 x 9 |
| --- | --- | --- |
| `balanced` | 0.362, 0.379, 0.395 | 0.452, 0.453, 0.484 |
| `accurate` | 0.817, 0.830, 0.835 | 0.836, 0.829, 0.822 |

## Training speed

The first run made 134 steps in 4 minutes on six contended cores. One PyTorch thread instead of six gave 55 steps in 42
seconds. Each step also decoded 120 full-size JPEG images, which are now cached per worker. With the cache and the second
architecture (not timed separately), two profiles together made 2,720 steps in 42 minutes.

## Choices

- Video is declared in a separate `sequences.toml`, because neither format has a standard field for a reference image, and
  guessing sequences from file names would join unrelated stills.
- Classes are matched by name, never by index: an index match silently scores one class against another.
- With `--data` and `--model`, the packaged local-only model is not used as the baseline. It scores 0.001 on PETS, and would
  turn no gain into one of 0.89.

## Labels that were computed again

The model-labelled cameras were labelled again on another machine, and every available camera ran once at 0e57b16. The device's score on `motorway`
fell from 0.73 to 0.63, and on `bridge` from 0.23 to 0.18. The code did not cause the first: da61cc2 also scores 0.63 on the new labels. The earlier
labels are lost, so the difference is not explained. The mean of the nine cameras' tracks is 0.61 instead of 0.64.

| Three runs each | da61cc2 | 0e57b16, which slows ambiguous tracks |
| --- | --- | --- |
| Tracks of `motorway` | 0.30 to 0.41 | 0.29 to 0.43 |
| Tracks of `square` | 0.41 to 0.42 | 0.39 to 0.40 |
| Count error of `entrance` | 73% to 74% | 71% to 77% |

The feed's tracks of `pets` had a count error of 6% in that run. Five runs before the change of the head gave 10% to 19%.

## Variants of the footage

These are the mAP50 and the count error of `benchmarks/real_footage.py`, one run each:

| Variant | Device | Reply | Tracks | Count error |
| --- | --- | --- | --- | --- |
| `pets`, fading to 60% | 0.91 | 0.54 | 0.83 | 6% |
| `pets` at 5 frames/s | 0.92 | 0.34 | 0.70 | 17% |
| `pets` with a simulated shake of 1% of the height, against the unshaken labels | 0.64 | 0.36 | 0.68 | 11% |
| `freeway` with that shake | 0.68 | 0.41 | 0.63 | 4% |
| `motorway` at 25 frames/s, where the budget allows a mean epsilon of 19 | 0.71 | 0.28 | 0.41 | 2% |
| `aisle` at 60 frames/s, where it allows 8 | 0.68 | 0.46 | 0.50 | |

YOLOX-nano, on clean frames of 416 pixels, has a mean of 0.69 on the ten fixed cameras. `sidewalk`, `promenade` and `shopping_street` of MOT15 guided only the small network.
