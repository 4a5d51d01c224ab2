# How a level spends its epsilon, and which objects the clip keeps

## Problem

Epsilon fixes only the product g q^m. The prototype's level 32 had m = 5 and g = 0.1, so 96 decoys in 252 bytes, and kept a
uniform sample of the objects. Decoys took most of the head's time, and fast or small objects formed no tracks.
[head.md](head.md) has the method and the noise of these figures. Cells are reply/tracks.

## The level and the grid

With the detector of release 0.2, and the head tuned for the first row:

| m, g | Other change | Bytes | PETS | Nine others | Streets | Count error, 8 cameras |
| --- | --- | --- | --- | --- | --- | --- |
| 5, 0.1 | | 252 | 0.51/0.83 | 0.37/0.48 | 0.33/0.44 | 0.35 |
| 5, 0.03 | | 316 | 0.52/0.82 | 0.39/0.49 | 0.34/0.44 | 0.34 |
| 6, 0.1 | | 614 | 0.53/0.85 | 0.35/0.46 | 0.29/0.39 | 0.49 |
| 4, 0.1 | | 78 | 0.47/0.80 | 0.38/0.48 | 0.34/0.46 | 0.33 |
| **4, 0.03** | | 96 | 0.48/0.81 | 0.41/0.50 | 0.35/0.47 | 0.31 |
| 4, 0.01 | | 120 | 0.48/0.82 | 0.40/0.49 | 0.34/0.45 | 0.32 |
| 3, 0.01 | | 26 | 0.43/0.75 | 0.39/0.49 | 0.33/0.46 | 0.32 |
| 4, 0.03 | Extents from 5 pixels | 148 | 0.48/0.82 | 0.41/0.50 | 0.35/0.47 | 0.33 |
| 4, 0.03 | Finer shapes | 142 | 0.51/0.83 | 0.39/0.48 | 0.35/0.46 | 0.33 |
| 4, 0.03 | A stride of 0.45 sizes, not 0.55 | 120 | 0.53/0.84 | 0.40/0.49 | 0.36/0.47 | 0.33 |

The guess was that crowds need more cells. They need fewer decoys: q falls by 3.4 times for one cell less. Only PETS, with five or
six slow walkers, prefers m = 5, by 0.015 with the new detector. The head's time falls by a third, and the payload by 62%.
At epsilon 64, 30 walkers had count errors of 0.23, 0.14 and 0.08 at m = 12, 10 and 8. It is 10, which keeps the widest clip wide
for slow crowds and for the noise-free baseline.

With the new detector the finer stride gave PETS 0.54/0.84 instead of 0.49/0.81. It also gives an attacker who knows the video about
12% more signal per deviation, and the audit has no such margin. The stride stays at 0.55, and PETS misses its goals.

## The order of the clip

The order was uniform among the emitted candidates. Ordering by exponential times with the rate probability x extent raised the
tracks of synthetic clips from 0.46 to 0.51, those of PETS from 0.81 to 0.84, and lowered the count error from 0.31 to 0.28. The
cube of the extent gained less.

## Parked cars

The new detector finds objects that never move. On PETS, 1.7 of the 7 emitted objects were parked cars. A street with 20 of them would
be flagged as crowded, and one of them would hold the controller at the cap for ever. The edge knows which tracks are still, but
no server's message may change what enters the noise. So the device compares its candidates with five snapshots a second apart.
A still object has a quarter of the weight in the order and in the status count, and the head estimates the same from each track's
speed. That gains 0.02 on PETS, and a walker keeps its track beside 20 parked cars.
It costs the device 0.04 to 0.35 ms per frame on a loaded machine; a first version with every candidate above 0.1 took 0.15 to 0.9.

## The controller on quiet scenes

| Camera | Spend, relative to the cap | Tracks at the cap | Tracks with the controller |
| --- | --- | --- | --- |
| Synthetic, an object 5% of the time | 0.31 | 1.00 | 1.00 |
| Synthetic, 20% | 0.57 | 0.99 | 0.98 |

On the synthetic scenes of `dpsplit evaluate`, the reply without any noise has an mAP50 of 0.94 and a cyclist recall of 0.90. With `--data`, each still image is released 17 times, as if a camera had shown it for a second.
