# The split moves later: a release of cells among decoys

## The problem

Release 0.2 bounded what one face-sized region could do to a release. That forced an encoder that saw a few pixels at a
time. With default settings its tracks scored 0.44 on PETS, 0.02 on nine other real cameras and nothing from a driving
one, and three ordinary cameras counted no crossing. It did not protect an appearance either: a server that shipped its
own weights identified 95% of 100 faces in 10 s at a driving camera.

Tuning could not fix the accuracy. An object that covers k face-sized regions needs rho of at least 8/k^2 for one
reliable detection, and people and cyclists have k of 1 to 3.

## The trade

The device now runs the whole per-frame detector, and the edge only its temporal stage. **A whole frame's epsilon falls
from 2,157 (39,966 for a moving camera) to 32, but a face's rises from 8 to 32, and the device runs more of the detector
than the edge does.** Faces and plates are protected by approved weights and measured attacks, and no longer by a bound
of their own.

## Options

These figures come from the prototypes that preceded the product: offline replays of cached detections, mostly single
runs, with settings chosen on the same cameras. They are the mAP50 of tracks that lag by 8 frames.

| Release | Bytes | PETS | Nine others | Driving, near |
| --- | --- | --- | --- | --- |
| Release 0.2 | 435 | 0.44 | 0.02 | 0.00 |
| Gaussian heat map and a learned head, epsilon 32 | 550 | 0.40 | 0.32 | 0.27 |
| Learned features with Gaussian noise, epsilon 64 | 540 | 0.69 | 0.45 | |
| Decoys, epsilon 8 | 150 | 0.10 | 0.26 | 0.09 |
| Decoys, epsilon 16 | 120 | 0.53 | 0.41 | 0.38 |
| **Decoys, epsilon 32** | 250 | 0.86 | 0.46 | 0.50 |
| The same without jitter | 250 | 0.91 | 0.49 | 0.61 |

The jitter stays, since without it the attacker with every other pixel identified every face in 10 s.

## Choices in the product

- **One 16-bit draw per cell.** The prototype drew a binomial count and then a subset, in floating point and in a time
  that depended on the count. Comparing an AES key stream with a threshold is exact and has no branch. It takes 40
  microseconds for 37,335 cells on one x86 core. Rounding q up to a multiple of 2^-16 adds at most 1.5% more decoys with three classes.
- **The clip follows the grid.** With 80 classes the grid has a million cells, and m = 5 would need 2,600 decoys. A
  level lowers m until at most 240 decoys are expected, which gives m = 3 at epsilon 32. At epsilon 8, m is already 1, so
  such a model's payload overflows and mostly loses its true cell. That costs accuracy and no privacy.
- **Aspect ratios by class.** One range for all classes needs five aspect bins instead of three, and so two thirds more
  bytes. Each class's typical aspect ratio is therefore part of the model's specification.
- **Suppression by a random race.** The prototype suppressed greedily and then applied smooth probabilities, so a tie
  between two candidates still flipped a box. Giving each raw candidate an independent share of its cluster's
  probability would be smooth, but emits no box for a clear object in about a third of the frames. In the product, overlapping
  candidates draw exponential times with rates that grow with their scores, and the earliest survives. A clear object
  then gives exactly one cell, and its distribution is continuous in every score and corner.
- **The count status is the number of emitted boxes,** in eight ranges. That number is already random, so it needs no
  smoothing of its own.
- **Training frames are no longer set aside.** The old bound was per frame, so a frame could not serve both purposes.
  The new one is per release, for the whole video.

## A wrong alarm

A new test found that a forked process repeated its parent's decoys. The cause was the test suite's own fixture, which
seeds the noise inside the test's process. The test now runs in a process of its own, with 1,000 forks.
