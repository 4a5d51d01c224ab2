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
  0.13 on seven others ([bug 316](bugs/bug-316-heads-identified.md)). Its process runs on fresh random numbers, so the camera's secret does not reveal it.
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
[Smoother shifting](shifted-candidates.md#an-attacker-with-the-secret) has removed that gain.

Before the suppression was limited to head-sized, centred parts, and told the drift, `exact_video` had 5.5 / 24 and `estimated_warp` 6.2 / 27. Right counts cost that gain.

## People who stay (bug 1071)

A person who sits in front of the camera enters the background. On Intel's head pose videos, the body's score then has a mean of 0.15 to 0.6, depending on the head. That is the whole ramp of the emission, so a head's cells per release ranged from 0 to 0.95. Below 0.22 the body also stopped suppressing its head's box.

An earlier attempt had accepted bodies from a score of 0.17, and concluded that only new weights could help. It had looked at candidates above 0.15, as the audit does. **The body is nearly always there, below that score:** with every head, it is above 0.08 in at least 85% of the frames.

These are screening figures of the linear classifier, with 100 heads, four clips of each video and 800 or 1,200 trials, so a standard error of 0.5. A *close-up* is an upright box with an extent above 70 to 90. The tracks' mAP50 is the mean of 16 cameras, and varies by 0.005. The last column is `known_secret` with 24 heads, on two appearances in a crowd and one in a shop, where it has 31% without a remedy.

| Variant | One person | Two | Tracks' mAP50 | `known_secret` |
| --- | --- | --- | --- | --- |
| Before | 8.4% | 3.1% | 0.601 | 31% |
| A person's close-up gets the score 0.7, from 0.15 to 0.22 | 4.2% | 1.6% | 0.590 | |
| The same, and an oracle removes the heads' boxes | 1.8% | 1.5% | | |
| From 0.08 to 0.12 | 1.9% | 1.8% | | |
| The same for all classes | 2.1% | 1.5% | 0.582 | |
| 0.45 is added instead | 2.6% | 1.8% | | |
| People only, while close-ups have been anywhere in view for 7 s | | | | 40% |
| Scores are scaled by the best one's, where close-ups have been at that position for 7 s | 2.6% | 1.6% | | 40% |
| **The product:** the same, after 35 to 50 s | 2.4% | 1.8% | Unchanged on 15 | 31% |

- **Raised scores help the attacker with the video.** Faint boxes in a crowd appear and vanish with any change of the picture, and raising them releases that. So the remedy must apply only where it is needed. A person enters the background after half of the camera's uptime, or at most 150 s, so the presence is a running mean at first, with a time constant of 30 s later.
- **Without that condition it also cost tracks:** 0.06 on `aisle`, where a shelf is a faint vehicle. With it, no score changes on 17 of 18 cameras. On `stroller`, where the camera moves through a crowd, some score is raised in 39% of the frames.
- **The production audit,** with other secrets and both classifiers, has 2.2% ± 0.4 and 2.4% ± 0.6 on those two videos, so the goal of 2% is narrowly missed. A third video, which guided nothing, went from 4.7% to 2.3%, and the first one beside it from 6.3% to 2.2%. The corridor has 1.3%. The small network of a905d724 has 1.5% and 1.0%. That of 331a0bd5 has 1.1% and 1.3%, but its controls reach only 10% and 5%, so that run shows little.
- The local result keeps the network's scores.
- The audit now runs the network on an appearance's earlier frames too, since they decide the presence.

## What stands in the way

Where the network finds no body at all, a moving head can still be released alone, and the head decides whether it is. One of three synthetic people does that. The remedy is in the weights: near people with swapped heads, with the body in the background. The approver's measurement does not include the raised scores.

## The audit's trials

A face detector places each head. Each clip of up to 4 s is stretched to 150 releases. The real videos have up to 6 clips each, and 4 to 8 trials per clip and head; the command makes 8. The standard error is the larger of the binomial one and that between clips.
