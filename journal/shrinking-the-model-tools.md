# Shrinking the audit, the scenes and the training

The goal was 1,400 fewer of the 9,171 lines in `audit/`, `scenes/`, `evaluation/`, `approval/`, `pretraining/`, `datasets/`,
`detector/` and their commands. No attacker could get weaker, and the recipe of the packaged weights had to stay. The result is
about 180 lines.

## What was merged

| Change | Lines |
| --- | --- |
| One reader of a labelled image for three, one way to render a single frame of a scene, no reference frame in a clip | 66 |
| The training's sources, labelling and graph export in fewer modules, without wrappers in the command | 71 |
| The renderer writes into the replay buffer, without chunks that are passed and copied; no second timer for progress | 42 |

With the operating system's randomness replaced by a seeded generator, the code before and after gives identical scenes, 600
examples of the recipe's mixture, examples of the trained attack, rates of the informed attackers, approver's measurements and
output of `dpsplit evaluate`. The exported graphs equal the packaged ones byte for byte. Compare only with a warm Numba cache:
the first run, which filled it, gave another value for one measurement.

The replay buffer's change did not measurably alter the speed. These are steps in 24 s on three shared cores, run alternately:

| Replicas | Chunks | Ring buffer |
| --- | --- | --- |
| 3 | 156, 174, 186 | 171, 168, 204 |
| 1 | 110, 90, 101 | 110, 101, 102 |

Merging the image readers exposed a fault. The coordinator read `rounds.validation_data` at 256 x 192 and repeated each pixel, so it
validated on a quarter of the pixels that a device's network gets.

## What looks duplicated and is not

| Candidate | Why it stays |
| --- | --- |
| `scenes/` and `scenes/street/` (743 lines) | The first draws sprites with faces and plates, and without OpenCV, for the simulator and the audit. The second draws 3D bodies in perspective, and is in a quarter of the recipe's examples. |
| The two teachers | A device labels with its own network at two scales, without PyTorch. The training labels with DETR. They share two lines. |
| The trained and the informed attacks | They share the galleries, the appearances and the mechanism. The rest is each one's method. |
| `--photographs`, the segmenter, pasted cutouts and the backbone | They are the recipe. |
| `torchrun`, `--resume`, `--min-height`, 16-bit images | The manual of the previous release offers them. |
| The model delta for files of different sizes | Without it, an import that changes only the head's settings sends every camera all 1.8 MB. |
