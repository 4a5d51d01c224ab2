# What a reply adds to the device's boxes

An `offloaded` result must have track identifiers, and must never be worse than the local one. The reply's boxes have passed through jitter and a coarse grid, so they cannot improve a clean box's position. The open question was the score: a track is evidence from earlier frames.

The first version multiplied a matched box's odds by 1 + gain x overlap x the track's score. The table has the mean mAP50 of the result on the ten fixed cameras and the driving one, at epsilon 32, from one offline replay.

| Network | Gain 0 | 0.5 | 1 | 3 | Worst camera at gain 1 |
| --- | --- | --- | --- | --- | --- |
| Motion only | 0.559 | | 0.564 | 0.565 | -0.015 |
| Appearance and motion, early weights | 0.705 | 0.703 | 0.702 | 0.700 | -0.026 |

We expected a gain, because the first network's false boxes flickered. The better network's errors persist, so they get tracks too. In a crowd the clip also leaves most true boxes without a track, and raising the others disturbs the ranking.

So a reply only names boxes. That is never worse by construction, also against a hostile edge.
