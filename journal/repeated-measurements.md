# Repeated measurements

## Problem

The edge's head, the projection, box decoding and several options changed after the manual's figures were measured. The
figures that need no idle machine were therefore measured again, and the manual's commands were run, in fresh clones of
f05f2a8. Commands used a plain `pip install .`, or `'.[train]'` where a page asks for it. The long measurements used the
development environment. [Performance](../docs/performance.md) and [scale](../docs/scale.md) are not covered here.

## Figures

No conclusion changed. Results without noise (the device alone, the local-only model) repeat to the last digit, and the
others move in both directions. The pages now hold the new values.

| Audit, seed 1: `strict`, `balanced`, `accurate` | Old | New |
| --- | --- | --- |
| Face from releases, % | 1.0, 1.4, 2.1 | 1.2, 1.1, 1.3 |
| Face with no access, % | 1.7, 1.1, 1.6 | 1.2, 1.4, 1.9 |
| Plate character from releases, % | 25.3, 26.0, 28.1 | 24.8, 26.4, 28.8 |
| Plate character with no access, % | 25.1, 25.0, 25.1 | 24.7, 25.4, 25.2 |
| SSIM from releases | 0.391, 0.391, 0.390 | 0.390, 0.391, 0.388 |
| SSIM with no access | 0.391, 0.388, 0.382 | 0.389, 0.390, 0.383 |
| Without noise: face; plate character, % | 83 to 86; 93 to 94 | 82 to 85; 94 |
| Face swap: median mu; largest mu | 0.37, 1.6, 10.1; 1.1, 4.2, 24.0 | 0.37, 1.6, 10.2; 1.2, 4.2, 24.0 |
| Plate swap: largest mu | 1.7, 6.0, 34.9 | 2.0, 6.0, 34.9 |
| Informed attacker's face among 100, % | 1.9, 8.5, 79 | 1.8, 8.7, 80 |

At `balanced`, plate characters were 1.0 and 1.4 points above guessing, with a standard error of 0.6. The two runs share
their scenes, so they are not independent. The page no longer calls that guessing.

| Accuracy: mAP50 / cyclist recall | Old | New |
| --- | --- | --- |
| Edge, fixed: `strict`, `balanced`, `accurate` | 0.673 / 0.31, 0.940 / 0.90, 0.966 / 0.96 | 0.675 / 0.33, 0.940 / 0.90, 0.967 / 0.96 |
| Edge, moving | 0.358 / 0.07, 0.773 / 0.60, 0.953 / 0.95 | 0.364 / 0.05, 0.774 / 0.63, 0.954 / 0.95 |
| Fused | 0.960, 0.961, 0.966 | 0.960, 0.962, 0.967 |
| Edge, fixed: rain, fog, night, stale reference | 0.933, 0.901, 0.799, 0.834 | 0.933, 0.905, 0.799, 0.835 |
| Edge, moving | 0.757, 0.580, 0.300, 0.779 | 0.756, 0.579, 0.305, 0.781 |
| Fused | 0.947, 0.919, 0.782, 0.943 | 0.947, 0.920, 0.782, 0.943 |
| Recall at the constant rate, three seeds | 0.50, 0.55, 0.59 | 0.53, 0.50, 0.58 |
| Recall with the controller | 0.59, 0.56, 0.62 | 0.59, 0.59, 0.64 |
| Recall at the cap | 0.62, 0.59, 0.67 | 0.71, 0.57, 0.68 |
| The controller's spend at equal recall | 0.38, 0.45, 0.48 | 0.50, 0.30, 0.40 |

One seed's spend ratio moves by 0.15 with the noise alone, so only the range of 0.3 to 0.5 is meaningful.

| Rounds, seed 0: gain in fused mAP50 | Old | New |
| --- | --- | --- |
| Cluster with labels; largest training spend | 0.050; rho 0.91 | 0.050; rho 0.91, on 18 cores |
| Offline without noise: labels, teacher | 0.052, 0.057 | 0.056, 0.058 |
| Offline with noise: labels, teacher | Seeds 1 and 2 only | 0.050, 0.059 |
| Noise and public data only | -0.009 | -0.011 |

These did not change:

- The epsilon table, except that the command prints 4,521 where the page had 4,520.
- The planner's table, the 5,626 uploads of a budget, z = 1.95, rho 0.26 per lost round, 7,914 trainable values and the
  reply's 488 bytes.
- The recall of 99.4% on unoccluded objects.
- The image counts, box counts and face sizes of PETS and CamVid. The packaged model's edge and fused mAP50 there are at most
  0.007.
- One more evaluation of the [PETS models](real-footage.md#the-region-was-too-small) gave 0.407 and 0.829 at the edge, and
  0.861 and 0.902 fused. The page keeps its means of 0.38, 0.83, 0.86 and 0.91.

## Findings

| Finding | Change |
| --- | --- |
| privacy.md said that model integrity holds against edges. The coordinator cannot verify a masked district sum, as rounds.md said. | The trust table separates signed versions from a correct sum. |
| storage.md advised a new helper after a lost disk. No command changes the helper's key, as deployment.md said. | The advice is removed. The limit remains. |
| accuracy.md said that the packaged models detect nothing in real footage. They also report false boxes above the default score. | Stated. |
| `dpsplit backup` in the move to etcd lacked its file, `--frames` exists only for `detect`, the converter needs SciPy, and no page named `dpsplit epsilon`. | Corrected. |
| `accuracy_frontier.py` and `adaptive_noise.py` imported NumPy before dpsplit, so each worker ran one BLAS thread per core. | One thread. Alternately, 48 clips on 4 cores took 7.5, 7.7 and 6.4 s before, and 4.8, 5.4 and 5.3 s after. |
| `run_long_sweep.py` failed at its first write if its directory was missing. | It creates the directory. |

The import order does not slow the Python API: 4.5 ms of CPU per frame with NumPy first, and 4.9 ms with dpsplit first, in
one run each.

## Left by that pass

Figures:

- The cluster row with the teacher in rounds.md, and its offline seeds 1 and 2.
- Every trained CamVid model, the PETS baselines, and all training, with its durations.
- The multiply-accumulate counts of training.md, the sizing of an etcd member, the feed's limit of 3,000 devices, the jitter
  buffer's delay, the ARM64 figures, and the results in simulation.md.

Commands:

- `useradd`, `systemctl`, `ssh`, `apt-get` and the installation under `/opt` and `/etc`. The several hosts were directories
  with their own loopback addresses, each running `dpsplit serve`. The feed and the restore ran there.
- V4L2 and RTSP sources. `calibrate` and `serve device` read a file instead.
- `models rollback` ran for version 1 instead of 12.
- `train` ran for 10 steps, and `torchrun` for 12 s as two nodes of two processes on one machine.
- The timing benchmarks and `distill_head*.py` ran only with `--help`, `fault_schedules.py` was only imported, and
  `compare_head_precision.py` was stopped after 25 s. `first_design/variants.py` does not import: it needs the commit that it names.

## The second pass

It covers that list. [sizing-figures.md](sizing-figures.md) has the operation counts, etcd, the feed and the jitter buffer,
[operator-walkthrough.md](operator-walkthrough.md) the commands, and [arm64-device.md](arm64-device.md) ARM64.

| Figure | Old | New |
| --- | --- | --- |
| 50 random schedules, at 1386f5b | No violation; 99 versions; 59% of frames skipped | No violation; 163 versions, 27 aborted rounds; 0.2% skipped |
| One hour, at 1386f5b | No violation; 67 versions; 35% offloaded | No violation; 120 versions; 99.6% offloaded |
| The accountant in that hour | 38 to 54 MiB | 17.9 to 19.7 MiB, constant in the second half |
| Three failures on 32 cores; `one_machine.toml` | 12%; 23% | 25%; 54% |
| Cluster rounds: labels, teacher | +0.050, +0.054 | +0.048, +0.055 |
| Offline rounds, seeds 1 and 2: labels; teacher | 0.056, 0.054; 0.059, 0.055 | 0.052, 0.056; 0.056, 0.057 |
| PETS, edge: `balanced`, `accurate`, no noise | 0.38, 0.83, 0.88 | 0.37, 0.79, 0.89 |
| PETS: fused `balanced`, `accurate`; local-only | 0.86, 0.91; 0.89 | 0.86, 0.88; 0.89 |
| CamVid video, the same six | 0.01, 0.19, 0.34; 0.37, 0.38; 0.37 | 0.03, 0.18, 0.33; 0.35, 0.32; 0.34 |
| CamVid stills | 0.01, 0.09, 0.19; 0.22, 0.22; 0.26 | 0.00, 0.07, 0.18; 0.24, 0.22; 0.26 |
| CamVid video, cyclist recall without noise | 0.30 | 0.01 |
| The default training on 8 cores | About 35 minutes | 43 minutes, beside other jobs |
| Edge and mosec, frames/s per core | 9,992, 4,532 | 12,804, 5,622 |
| Device, ms per frame | 3.4 to 4.5 | 3.2 |
| 40,000 devices hold grants | 26.7 to 29.0 s | 21.6 s |

The speed figures rose because the host was faster: the code that handles a frame had not changed. performance.md therefore
keeps both sets of runs. The first two rows had their own cores this time. The real-footage models now start from the packaged
model of their profile, so that the documented commands give the table.

L3 was missed in 35 of the 50 schedules. Of their 621 fault records with a district, 208 had no fault in another district
during them or in the 3 s before, and the lowest of those was 99.2%. The figure was left as it is, because it errs towards a miss.

### Power loss without the seven machines

`experiments/power_loss.py` replaces them with network namespaces and ext4 images. It has half of the earlier frame rate, and two
devices per process. Its one run, at 7209624, had no violation. It missed D5 with 85%: the simulator does not know of the partitions, and
11 cores were saturated at times. One round aborted without any upload when all three store hosts lost power. In the negative control,
without etcd's `fsync`, the members found their data missing after that fault and refused to serve.

### Still not repeated

- The four runs of scale.md, which need up to 180 hosts. The page names their commits.
- The edge on a processor without VNNI, and the training of the packaged models on 24 hosts. Their accuracy was measured again.
- `train` on a GPU, a physical camera and a physical ARM board.
