# Heads at a door

## Problem

A classifier without the video picked the right one of 100 pasted heads in 6.6% of 10 s appearances at a door
([experiments/door_attack/](../experiments/door_attack/README.md)). The audit had missed it: its trained attacker saw only synthetic people of at most full height.
The goal was 2%, for at most 0.03 of the tracks' mAP50.

## The attacker

The audit's door attacker has the first attack's network, and a linear discriminant of windowed moments. With the emission of release 0.3, on the first attack's own
detections, it has 9.4% ± 2.4 (network 9.4%, linear 9.1%) against 6.6%.

- **A linear classifier alone was tried first, and was too weak.** With head boxes suppressed, it had 1.7% on the audit's clips where the network had 2.4%. After all remedies
  the order is the reverse, so the audit runs both and reports the better one.
- The linear one's setting is chosen on the training clips. The network's settings are the first attack's, which were chosen on its four test clips; on the other videos they are held out.
- A seated person is in the background image. With the head pasted into the clip alone, it was the only foreground. It is now pasted into the earlier frames too.

## What carries the signal

We expected the score, since near people score 0.4 to 0.6, in the middle of the ramp. **The largest carrier was a second box.** The detector takes some near heads, mostly dark
ones, for vehicles, with scores up to 0.8. That also reveals a skin tone, and adds false vehicles. These are deviations between the heads' means on the first attack's test clips, and
the correlation of those means with the training video's.

| Quantity | Deviation | Correlation |
| --- | --- | --- |
| Cells per release of another class | 0.162 | 0.91 |
| Cells per release on the person | 0.043 | 0.58 |
| Top of the box, relative to its height | 0.030; up to 0.09 | 0.91 |
| Left; right; bottom | 0.017; 0.010; 0.006 | 0.71; 0.66; 0.50 |

150 releases measure a rate to about 0.03, and a side to 0.02.

## Remedies

These are screening figures. The emission's distribution was computed from cached detections, and sampled without decoys. A linear classifier was retrained against each variant, and
scored on the first attack's four clips in 4,800 or 9,600 trials. Repeats differ by up to 0.4. The mAP50 is the mean of 13 cameras, in three runs each, and varies by 0.005.

| Variant, for near boxes | Identified | Tracks' mAP50 |
| --- | --- | --- |
| Release 0.3 | 9.4% | 0.684 |
| Twice the jitter | 8.3% | |
| A third of the releases | 8.3% | |
| A score ramp that ends at 0.45 | 9.3% | |
| A slow drift of 0.06 | 7.7% | |
| **Head boxes suppressed** | 3.9%, 4.4% | 0.671 |
| and twice the jitter | 3.0% | |
| and half of the releases | 3.8% | |
| and that score ramp | 4.8% | |
| and rivalry from an overlap of 0.3 | 4.6% | |
| and **a drift** of 0.08 at the sides, 0.12 at the top and 0.03 at the bottom | 2.3% | |
| The last, and **the class's share cubed** | 2.1% | 0.675 |
| The same, and a slow drift of the score by 0.05; by 0.1 | 2.4%; 2.4% | |
| A drift of 0.1, 0.16 and 0.05, the ramp to 0.45, narrow boxes exempt, the class's share cubed | 2.0% | 0.678 |
| The same with a drift of 0.14, 0.22 and 0.07, and torso boxes suppressed | 1.8% | 0.661 |
| The smaller drift, **torso boxes suppressed, the ramp to 0.55** | 1.7% | 0.679 |
| The same, **only for head-sized, centred parts of upright boxes** (the product) | 1.8% | |

- **More jitter and fewer releases gain almost nothing,** because a box that only some heads produce survives both.
- **Noise that stays beats fresh noise.** The drift moves a side by about as much as the jitter does. It cost 0.013 on five cameras with many near people, where twice the jitter had cost
  0.13 on seven others ([bug 316](bug-316-heads-identified.md)). Its process runs on fresh random numbers, so the camera's secret does not reveal it.
- **The lower score ramp does not hide heads by itself,** since it also emits more weak duplicates. It stays because it pays for the rest: `door` had 0.71 without it and 0.74 with it.
- **The first suppression made counts worse,** which the means of three runs had hidden. Large false boxes suppressed distant objects: the count error rose from 22% to 28% on `shopfront`, and from 3.7%
  to 6.7% on `motorway`. The last row removes that, and gives back a little of the gain.
- A head's own rate misleads. A classifier that cannot tell the heads apart names one head for a whole clip, which is then right in a quarter of its trials.

## Result

[The audit's page](../docs/audit.md#faces-at-a-door) has the rates with the production mechanism. The first attack's clips guided the remedies, and are at the goal's limit: 1.8%, 1.7% and 2.4% with three pairs of
secrets. Their network classifier alone has 1.1%, 1.6% and 1.4%. Before the last row's change, the same pairs had 1.7%, 1.8% and 1.9%.

Accuracy, from the same cached detections under one secret, at the cap, in 16 or 48 runs per camera. The first column ran release 0.3's head too.

| | Release 0.3 | Now |
| --- | --- | --- |
| Tracks' mAP50, mean of 17 cameras | 0.577 | 0.571 |
| `aisle`, the largest loss | 0.622 | 0.573 |
| The corridor's two videos | 0.731; 0.829 | 0.711; 0.801 |
| Count error, mean of 15 cameras | 12.9% | 13.0% |
| The corridor's two videos, with 7 model-labelled crossings each | 39%; 24% | 37%; 21% |
| `stroller`; `night_street`: the largest rises, each of about two standard errors | 17%; 50% | 18%; 55% |

## The other attackers

24 heads (chance 4.2%), six real appearances and 1,152 trials, from the same detections. Each cell is the percentage identified in 10 s / in 5 minutes.

| | `path` | `blurred_copy` | `exact_video` | `estimated_warp` | `known_secret` |
| --- | --- | --- | --- | --- | --- |
| Release 0.3's emission | 3.9 / 5 | 8.2 / 22 | 7.9 / 41 | 9.5 / 55 | 24.8 / 100 |
| Now | 4.0 / 3 | 6.8 / 15 | 7.8 / 30 | 7.9 / 35 | 23.2 / 100 |
| Now, if told the drift, as in the audit | 3.4 / 4 | 6.9 / 20 | 8.2 / 36 | 8.5 / 48 | 27.3 / 100 |

The second row's attackers model their errors as correlated, but were not adapted to the drift. One appearance got worse: in the store aisle, `known_secret` rose from 24% to 31%, and `exact_video` from 5% to 9%, in 192 trials
each. The suppression's ramps probably make an overlapping box depend on the head there.

With the network on one frame in 4, the separations of the six appearances rise from 10, 16, 7, 0.9, 2.3 and 0.1 to 14, 23, 11, 1.0, 10 and 0.8. At one in 8 they are 34, 43, 10, 1.3, 19 and 1.9, and `known_secret` has 60% in 10 s.
The other attackers gain nothing from that, so it is probably detail that only an exact copy repeats: the template's samples are whole pixels, and a match's weight is a steep power of its cost. A fresh random offset of
each template is untried. Extrapolation was not run through these attackers at those strides.

Before the suppression was limited to head-sized, centred parts, and told the drift, `exact_video` had 5.5 / 24 and `estimated_warp` 6.2 / 27. Right counts cost that gain.

## What stands in the way (bug 1071)

A person who sits in front of the camera enters the background. The detector then loses the body for some heads, and boxes the moving head alone. Nothing is left to suppress it, and whether anything is
released depends on the head. On Intel's head pose videos, screening gave 6.9% and 17.1% before. No variant had less than 3.8% and 10.3%; that one accepted bodies from a score of 0.17. Most of the best-identified
entries there are the gallery's false detections, such as foliage, but we kept the gallery.

The remedy is in the weights: near people with swapped heads, also with the body in the background. The large network has not been trained that way.
