# One network with appearance and motion

## Problem

The release follows the device's detector, so that detector limits everything. The fixed camera's network read only differences to a
background, and had seen only procedural scenes. It found no still object, and nothing from a moving camera. Its boxes also followed a
head closely enough to identify a face. The goal was one network of at most 4 ms that ignores heads and plates.

Unless stated, figures are an offline replay with a secret warp, of about 100 labelled frames per camera. *Ten* is the mean mAP50 of the
ten fixed cameras, and *driving* is that of near objects in the CamVid video. Both guided the design. *d* is the separation of
`quick_audit.py` for two synthetic near people; the informed attacker needs about 2 or less. Each figure is one run.

## What was available

- No pretrained small detector: six names of RT-DETR, D-FINE and YOLOS were not served. ImageNet backbones, DETR and SAM 2.1 were.
- No video with a permissive licence, apart from the evaluation cameras. comma10k was too large to obtain. COCO's photographs have mixed
  licences, and the copy that we found lacked the list. That left 2,865 Open Images photographs, with 12,389 pedestrians, 768 cyclists
  and 8,385 vehicles by DETR. Only 2,177, 357 and 1,604 of them are whole enough to paste.
- No GPU, in four requests. All training ran on 256 cores.

## Size

Int8 in ONNX Runtime, on one core of a loaded machine, at 512 x 384 pixels.

| Network | MMAC | ms |
| --- | --- | --- |
| MobileNetV4-Conv-Small and the pyramid; the sum of the operators' medians | 871 | 9.8, of which the first two layers take 4.5 |
| The same, with a fourth input channel | 886 | 7.0 |
| A stem of 1 x 1 convolutions on blocks of 4 x 4 pixels; the 5th percentile of whole runs | 735 | 4.9 |
| That, with 8 of the 12 blocks | 632 | 4.1 |
| That, with 6 blocks | 575 | 3.7 |
| That, with 1 x 1 hidden layers before the outputs (about the packaged one) | 524 | 3.5 |

The new stem is fitted to the outputs of the old one, so the pretrained layers behind it still apply. The image keeps its full size,
because an earlier measurement gave a backbone 0.32 at 256 pixels and 0.46 at 512. We did not train the larger variants, or one without
the motion input, so what each of those parts gains is not known.

## Motion for photographs

A network that sees motion only in procedural scenes could learn to use it only there. So each collage has a background and a previous
frame too, made by erasing and shifting the objects' masks. A third get the useless background of a shaking or driving camera. The
network has no switch between fixed and moving cameras; it learns when to trust the differences.

## Stages

| Stage, each continuing the last | Ten | Driving | d |
| --- | --- | --- | --- |
| The earlier fixed network | 0.61 | 0.13 | 10.5, 9.3 |
| 450 steps with batch normalisation, 4 frames per core, rate 0.003 | 0.34 | 0.26 | 12.8, 7.8 |
| 270 more, then 470 with frozen normalisation, rate 0.0007, no pairs | 0.71 | 0.64 | 9.3, 9.2 |
| 590 more; pairs with weight 3, and a focal weight of at least 0.3 | 0.71 | 0.71 | 1.7, 3.7 |
| 860 more | 0.73 | 0.76 | 1.3, 5.7 |
| 260 more, the last 100 with one gradient for all cores | 0.74 | 0.80 | 1.0, 4.3 |
| 870 more; positives weigh 2, more views from above | 0.73 | 0.89 | 1.5, 7.8 |
| 620 more, the last 440 with more near people; pairs with weight 5 to 6 | 0.73 | 0.84 | 0.3, 0.2 |
| 1,340 more; positives weigh 1.3, pairs up to 7, and the rate falls to 0 (packaged) | 0.74 | 0.87 | 0.3, 0.2 |

- **The 0.34 misled us** into doubting the data. Normalisation over 6 frames and a high rate were the likely cause; we changed both at once.
- From one checkpoint, on 32 cores for 110 s, the loss on collages went from 105.5 to 99.2 at a rate of 0.0007, and to 102.7 at 0.002.
  With momentum on the hosts' average it went to 113.6 and 119.1, with live normalisation to 119.4 and 122.8, and with pairs at 0.002
  to 109.3. So gradient noise was the limit, and not the number of steps as we had guessed.
- Hosts first averaged their weights every 2 s (0.4 s per step), and later their gradients at every step (0.6 s). We did not compare
  the two at equal time. Gloo took 7 s per step on that network, for a reason that we did not find, so the run used plain sockets.
- **The pairs cut d by a factor of 2.5 to 5 at no cost in mAP50.** A head is repainted in the image and in the motion planes, with a random
  texture or its surroundings, so the audit's heads are never seen. The price is that a near person's box can start at the shoulders.
- **The 7.8 was a head that passed for a small vehicle,** with a score inside the emission's ramp. Few training people were that near.
  The later stages have more of them, and repaint larger areas of the background too.
- The focal loss put clutter at 0.25 to 0.5 and clear objects near 0.7, all inside the ramp. A nearly plain cross-entropy separated
  them, but put the median true object of hard cameras at 0.37, where the edge forms no track. Doubling the weight of positives raised
  the mAP50 of boxes above 0.45 from 0.66 to 0.69. The edge then received too many boxes, and its tracks were best with logits
  0.45 lower, which is a weight of 1.3. It is in the loss, and no offset, so that rounds do not undo it.

## Results and misses

[Accuracy](../docs/accuracy.md) has the figures through `dpsplit detect`, and [the audit](../docs/audit.md) the attacks.

- On real footage with photographed heads, d was 1.3 to 7.3 for the earlier network, 0.6 to 3.7 before the pairs, and 0.3 to 2.7 near
  the end. The largest are pedestrians seen from a car, whose scores lie inside the ramp.
- The mean of the ten cameras counts each class that has any label. `shopfront` and `bridge` have classes that the network almost never
  finds (AP50 of 0.00 to 0.26), and score 0.20 and 0.27. YOLOX-nano at 416 pixels scores 0.69 on the ten and 0.70 on driving.
- Six further cameras ran once, with the final weights: 0.55 against YOLOX-nano's 0.62. It was ahead or equal on each, most on the
  stroller's shaking crowd (0.51 against 0.71). It had no warp and no minimum score, and COCO has 40 times our photographs.
- Cyclists of at least a tenth of the picture's height reach 0.63 on CamVid's 331 boxes: 0.84 in its video, and much less in its stills.
- Views from straight above remain weak. The photographs have hardly any, and tilted cut-outs and procedural people are poor substitutes.
- The operators' minimum times add up to 3.1 to 3.6 ms. A whole call took a median of 3.7 ms on one idle virtual machine, 5.0 to 5.3 ms
  on another of the same type, and 4.5 to 5.1 ms on a loaded one. So the 4 ms hold only on the best of the three.

## Training speed

A step of 9 frames took 778 ms on one core. Depthwise gradients written as forward convolutions cut it to 414 ms. Rendering an example
takes 18 ms, so a second process renders into a buffer from which each example is drawn about three times.

## Training on other data

A class that the initial model knows by name starts from its weights. So does one whose objects it detects under a name that the data lacks, such as `person` for `pedestrian`.

Every training covers both networks, and the large one is the small one's teacher. If the initial model has only a large network, the small one starts from the packaged weights.

If the data has only packaged classes, about 30% of the examples are procedural scenes, so that the network keeps what the data lacks. A schedule runs by the clock, so two runs with one seed differ slightly.

Every training also runs half of its frames a second time, with other pixels in place of the likely heads and plates, and penalises any change of a box or a score. An object of a custom class is treated as if it had both.

The packaged large network saw fewer cyclists, near people and moving cameras than `dpsplit train` now draws.

## Choosing between the networks

| When | Network |
| --- | --- |
| At the start | Large, if it detects in a fixed image within the limit. That is 40 ms or 0.6 frame periods, whichever is less. With n cameras per core, it is divided by 2n - 1. |
| The median of 31 detections exceeds 1.5 times the limit, or frames would skip the network twice within 10 s | Small. Frames skip the network only if that is too slow as well. |
| Three times the small network's median is within the limit | Large again, but not within 15 s of an overload. That delay doubles each time, up to 30 minutes. |
