# A learned correction of the small network's tracks

## Problem

The small network's errors are larger than the large one's, and we expected them to be regular enough for the edge to learn. The bar was 0.03 more mAP50 for the tracks, or 0.1 for
their cyclists, on cameras that guided nothing. An [earlier stage](head.md) for the large network had learned only the renderer's biases. It saw no cells, and no real cameras.

## What was built

`experiments/head/temporal_correction.py` has a GRU of 32 units over a track's last 24 frames. It reads the smoothed track, and the released cells around it by class, including those within the
smoother's lag. Its outputs are residuals of the score, the class and the box, so it starts as the present head. It takes 0.5 microseconds per track and frame in a batch, without its features.
At 600,000 frames/s and five tracks that is 1.5 cores, so cost is no obstacle.

## Results

The mean mAP50 of the tracks on the seven cameras of [pruned-small-network.md](pruned-small-network.md), by replay, over three draws of the noise. Each variant was trained once. The last column is the cyclists of `driving`.

| Trained on | Score alone | Class alone | Box alone | All | Cyclists, all |
| --- | --- | --- | --- | --- | --- |
| No correction | 0.326 | 0.326 | 0.326 | 0.326 | 0.40 |
| 37 procedural cameras | 0.312 | 0.320 | 0.319 | 0.301 | 0.15 |
| Nine real cameras | 0.303 | 0.305 | 0.301 | 0.264 | 0.05 |
| Both | 0.317 | 0.322 | 0.328 | 0.313 | 0.33 |
| Both, with the large network's boxes as the real cameras' labels | 0.321 | 0.319 | 0.327 | 0.320 | 0.26 |

**No variant gains more than 0.002, so none ships.** The real cameras' licences would also forbid packaging the last three rows.

## Why

- The errors are regular within a camera, and not between cameras. The nine real cameras alone give the worst result, probably because size and speed identify the camera, and with it the class.
- A lost object has no track to correct, and most of the small network's loss is already there on the device.
- With earlier weights, on four of the guiding cameras that it had not trained on, the procedural class correction raised one cyclist's AP50 from 0.58 to 0.61 in one run, and from 0.50 to 0.64 in another. On `driving` it falls from 0.40 to 0.28.
- The one regular error that we found was the scores' calibration. One constant in the detector fixed that, and gained 0.05.

A correction for each camera could learn that camera's errors, but the edge has no labels for it. Hundreds of labelled real cameras are the other untried option.
