# Covered and moved cameras

## Problem

The edge used to infer both states from the released sums of changed pixels. A switch to grey at night changed every pixel, and gave an alert. A release now holds only cells, so the device must decide, with probabilities that are smooth in the pixels. It must also tell a bus from a fixed camera, with no option.

## Method

Four times a second, the green channel is reduced to 64 x 48 pixels. Its edge strengths are compared with a running mean, in tiles of 6 x 6. A correlation of edge positions depends neither on exposure nor on colour, and traffic spoils only some tiles. One check takes 0.2 to 0.35 ms.

The test took 14 real fixed cameras, a drone, a driving camera and eight synthetic clips. After 40 s of each, it applied a change for 15 s. Thresholds were chosen on the same clips.

| Change | Expected | Result of the final version |
| --- | --- | --- |
| None; grey; dark grey with noise; another colour mix with uneven light; shaking by 3 input pixels | Nothing | Nothing on all 24 |
| 55% of the view replaced | Nothing | Nothing on 23, and a mean probability of 0.02 on one |
| Black with noise; a smooth bright gradient with noise | Covered | All 24 |
| A shift of 3% of the width, or a tilt of 10% | Moved, if fixed | All 14 real cameras, and three of four synthetic ones. Rain looks like motion. |
| A pan of 10% | Moved, if fixed | 13 of the real cameras, and none of the synthetic ones, whose edges are nearly all horizontal |
| Any of these on the six moving cameras | Not moved | None was. |

The changes are computed, not filmed. No real infrared switch was available.

## What failed

| Attempt | Result |
| --- | --- |
| Reading the warped frame | The permanent gain pattern gave every tile detail that matched. No cover was found, and a hand looked like a move. The monitor reads the frame before the warp, and skips masked tiles. |
| Edges of the logarithm of the brightness, to be independent of gain | The noise of a black picture became detail. No cover was found. |
| A detail threshold of 0.05 to 0.1 | A bright cover was `moved` on every fixed camera, and one night picture gave 0.21. |
| Counting motion only when the picture differs from its last second | A bus that left its first long stop slowly was `moved`. |
| Counting motion only when the picture also differs from the reference | A driving camera's reference is a blur with no detail, so three of four synthetic buses collected only 3 to 4 s of motion. The final version counts both kinds. |

## Real drives

A dashcam's bonnet and horizon never change, and an open road matches its last second well. Ten drives of 60 s each got stops of 30 s, as still frames, at eight positions. The counts are trials with a false `moved`, and shifts that were found on 18 fixed cameras.

| Match with the last second that is steady | Of 80 that begin at a stop | Of 80 that begin with a drive | Of 54 shifts |
| --- | --- | --- | --- |
| 0.55 to 0.8, as before | 4 | 0 | 45 |
| 0.7 to 0.9, kept | 1 | 0 | 45 |
| 0.8 to 0.95 | 0 | 0 | 42 |
| 0.7 to 0.9, and 3 s more persistence, which also delays `covered` | 0 | 0 | 45 |

## A vehicle at a stop

`dpsplit detect` with no option ran on two real dashcam videos of 60 s, scaled to 640 x 480 at 15 frames/s, in which a car stops and drives on. Every frame reached the feed. Recall is the share of the device's boxes, with a score above 0.5 and a tenth of the picture's height, that a counted track overlaps by half. Each video ran once.

| Video | Time below 4 m/s | Recall before the stop | Below 4 m/s | Afterwards |
| --- | --- | --- | --- | --- |
| `2.hevc`: a queue by day | 26 s | 0.97 | 0.96 | 0.97 |
| `3.hevc`: two junctions at night | 12 s | 0.77 | 1.00, of 17 boxes | 0.74 |

A camera that has moved for under half a minute in all counts as fixed again after two minutes of stillness.
