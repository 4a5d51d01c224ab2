# Skipped frames: template matching, and a flag that names the board

## Problem

A board that is too slow runs the network on one frame in 2 to 8. It extrapolated the other frames' boxes from the last two detections, which it paired by overlap. At one frame in 8 a car no longer overlaps itself, so its box stood still and then jumped, and the edge's head made no track of it. An operator's busy board counted 32 vehicles of 63. The alert was `weak_tracks`, which blames the scene.

## Constraint

A release must be continuous in the pixels, or another face gives other boxes. In a prototype, a Kalman tracker separated two heads by 77 where the full rate gave 4. The prototype's template matching took its templates from the 24 best boxes after greedy suppression, which is a threshold and an order.

`detector/shifting.py` has neither. Every candidate above a score of 0.15 is its own template, the search returns a weighted mean of all displacements, and a candidate takes the weighted mean of the results of the candidates that overlap it. All weights are ramps. Nothing outlasts a detection. It samples the warped frame, so an attacker without the secret cannot predict it.

The first version was continuous only on average, and leaked; [a later section](#an-attacker-with-the-secret) has the remedy.

That is up to 192 templates instead of 24. It is affordable because the search steps by the template's own pitch: one window of 16 x 16 samples serves all 81 displacements, and a displacement is an offset into the flattened window, so the comparison is one vectorized loop. The prototype gathered 5,184 samples per box; this gathers 448. The weights are a power of the cost by squaring, without a logarithm or an exponential. A frame with 175 candidates takes 0.3 ms on cold caches.

## Settings

Six cameras chose them: `freeway`, `approach`, `portrait`, `car_park`, `pets` and `driving`, under one secret. The measure is the AP50 of shifted boxes, 2, 5 and 7 frames after a detection, against the network's own boxes on those frames. Counts were too noisy to tune on. Each row changes one thing.

| Variant | Mean | `approach` | `pets` |
| --- | --- | --- | --- |
| Boxes stay where they were | 0.243 | 0.02 | 0.31 |
| **Start:** 8 x 8 samples of green, 60% of the box, 4 samples to each side | 0.705 | 0.35 | 0.91 |
| No sharing among overlapping candidates | 0.684 | 0.31 | 0.91 |
| 6 samples to each side | 0.706 | 0.36 | 0.91 |
| All three colours | 0.704 | 0.35 | 0.91 |
| 12 x 12 samples | 0.701 | 0.35 | 0.91 |
| 80% of the box; 100% | 0.712; 0.692 | 0.37; 0.37 | 0.90; 0.86 |
| A least pitch of 0.7 pixels, not 1 | 0.713 | 0.38 | 0.91 |
| Differences capped at 20; not capped | 0.660; 0.705 | 0.33; 0.40 | 0.89; 0.91 |
| A softer minimum: power 8, not 24 | 0.617 | 0.30 | 0.89 |
| A third of the distance penalty; twice | 0.697; 0.691 | 0.36; 0.33 | 0.91; 0.91 |
| **Second start:** 70%, pitch 0.7, cap 64 | 0.721 | 0.41 | 0.91 |
| Predicting from the latest step, not the mean one | 0.717 | 0.40 | 0.91 |
| Lowering the score of a poor match | 0.729 | 0.44 | 0.92 |
| Three scales, penalty 0.05 | 0.774 | 0.65 | 0.89 |
| **Three scales, penalty 0.15** | 0.770 | 0.60 | 0.91 |

Wrong guesses: colour, a wider search and a finer template gain nothing. What was missing was the growth of approaching vehicles. Lowering scores gains little, and raised the count error of `freeway` from 2% to 7% in four releases.

A skipped frame is sampled at 256 x 192 anyway, so it also becomes the network's previous frame. The motion input then has the interval that training had. Its gain was not measured by itself.

## Results

`python benchmarks/slow_board.py`, on cameras that chose no setting. Cells are the count error in percent, with the network on one frame in 1 / 4 / 8. The new code ran under four secrets and the old under three, with three releases each. Both went through the same mechanism and head, before the emission's rules for near people.

| Camera | Extrapolation | Template matching | Its worst secret |
| --- | --- | --- | --- |
| `motorway` | 4 / 9 / 87 | 3 / 4 / 4 | 4 / 6 / 5 |
| `highway` | 1 / 36 / 103 | 1 / 2 / 3 | 3 / 3 / 5 |
| `bridge` | 20 / 32 / 54 | 17 / 21 / 25 | 18 / 23 / 27 |
| Mean | 8 / 26 / 82 | 7 / 9 / 11 | |

The aim was 15% and 25%. The mean meets it. `bridge` alone does not, and misses 15% at the full rate too: it has more cars than a release carries.

With those rules, the means at 1 / 2 / 4 / 8 are 8 / 10 / 10 / 12, and `bridge` has 19 / 21 / 22 / 24. With a preview of the small network, at 1 / 4 / 8, `motorway` has 4 / 5 / 6, `highway` 0 / 2 / 2 and `bridge` 41 / 42 / 42: that network loses distant cars at any rate.

Through `dpsplit up` and `serve device`, with `highway` over RTSP, the large network and 0.12 of a busy core, one run counted 46 of 52 vehicles. `devices` showed the alert `slow_board`, and `counts` the flags `slow_board` and `low_frame_rate`.

People, under three secrets: `night_street` 49 / 52 / 55, `square` 23 / 24 / 21, and `stroller` 18 / 22 / 25. The device's mAP50 on those three is 0.57 / 0.55 / 0.50.

The limit is the full rate's error. What remains is an object that enters between two detections, and is released up to seven frames late.

## An attacker with the secret

With the settings above, the audit's `known_secret` attacker identified 27% of 24 heads at the full rate, 37% at 1 in 4 and 60% at 1 in 8. Nobody had measured the extrapolation that it replaced.

These are screening figures at 1 in 8, from cached detections of six real appearances, in 1,152 trials with a standard error of 1.4. *Separation* is `evidence.compute_separation`, summed over the six. The AP50 is that of the table above, on `freeway`, `approach` and `pets`.

| Variant | Separation | Identified | AP50 |
| --- | --- | --- | --- |
| Boxes stay where they were | 29 | 20% | 0.13 |
| **Release 0.3's extrapolation** | 75 | **33%** | 0.13 |
| **The settings above** | 128 | **59%** | 0.755 |
| The same, with one head's pixels for all, and each head's own boxes | 111 | | |
| The same, with one head's boxes for all, and each head's own pixels | 40 | | |
| Bilinear samples | 100 | | 0.767 |
| Four bilinear samples each | 90 | | 0.773 |
| **Bilinear samples and a power of 12.** The next rows each change one thing of this. | 76 | | 0.763 |
| A template that starts lower | 53 | | 0.746 |
| No change of the size | 55 | | 0.708 |
| Sharing from any overlap, not from 0.2 | 62 | | 0.764 |
| 6 added to each difference, not 2 | 63 | | 0.756 |
| Three times the distance penalty | 64 | | 0.736 |
| Shares by the squared score | 97 | | 0.757 |
| A template of the whole box | 90 | | 0.764 |
| Lower, any overlap, and 6 added | | 31% | 0.742 |
| The same with nearest pixels | | 38% | 0.703 |
| The same with bilinear ones, and no change of an upright box's size | | 27% | 0.739 |
| The lower template and 6 added only for upright boxes | | 29% | 0.770 |
| **The product:** 10 added for those, which also take no growth from their neighbours | | **28%** | **0.770** |

The production audit then gave `known_secret` 23% at the full rate, 24% at 1 in 4 and 26% at 1 in 8. `estimated_warp` had 7.5%, 10.6% and 7.5%; the second was not repeated. The mean count errors at 1 / 2 / 4 / 8 are 8 / 8 / 8 / 9. The small network of a905d724 at 1 in 8 has 6% on `motorway`, 2% on `highway` and 48% on `bridge`.

- **Most of the leak was amplified, not seen.** A head moves its box by a fraction of a pixel, the template then has other samples, and seven searches in a row multiply the difference. The head's own pixels gave a third as much.
- **The softer match is only for upright boxes.** For all boxes, it raised the count error of `highway` at 1 in 8 from 3% to 10%, probably since the shorter template also shortens the search, and those cars move down the picture.
- **Random offsets were not built.** They would turn the amplified part into noise, but the audit gives this attacker the camera's own run, so it would have had to become an attacker with a mean of other runs: a weaker one. A smooth function needs no such change.
- An upright box compares one scale instead of three, so a skipped frame of PETS got cheaper in spite of the interpolation: 410 to 320 microseconds.

## The flag

The board's load depends on the pixels, so a header cannot carry it.

| Option | Verdict |
| --- | --- |
| Replace the object count in the status cell | The controller and the head lose half of their counts, just when the scene is busy. |
| Reuse a status's cell in other releases | One cell would have two meanings. |
| **A new cell, in the releases halfway between two status cells** | It takes one of a slow camera's 31 box cells in eight releases, and nothing from other cameras. |

The device sets it while over a quarter of about the last 16 frames were skipped, so a single stall flags nothing. One frame in 2 is flagged too, although its counts are as good as the full rate's at 15 frames/s: at a low frame rate they are not, and a threshold by time would need a second rule. The edge needs three such cells in a row, as for `covered`, and five absences to end the flag. In the replays, all scored time was flagged at every stride above 1, and none at 1. The first 2 s of an overload have no flag.

`slow_board` precedes `crowded`, `low_level`, `low_frame_rate` and `weak_tracks`, which a slow board can cause, and so hides them while it lasts. As in any flagged state, the counter's rules for gaps are off. With them on, the errors of `approach` and `portrait` at 1 in 8 were 7% and 6% instead of 11% and 5%, in 16 releases each, which did not justify a second state.

The flag's stored index comes after the earlier ones, and a model's file does not hold the number of cells, so stored counts and models are unchanged.
