# The noise controller

## Problem

Most cameras see nothing most of the time. The goal is the cyclist recall of constant noise for half its spend, with a first detection at most 3 frames later. The controller sees only the edge's replies, and those are worst exactly when it is saving.

## Design

Three levels: idle, any object, and the cap for a possible cyclist. A score above a threshold holds its level for a few frames. Separately, spending is paced by the remaining budget over the remaining planned frames, and budget that could no longer be spent within the lifetime is spent at once.

## Sweeps

`experiments/controller/`, 30 cameras of 900 frames, 89 cyclists, one tuning seed. A setting is: cyclist threshold, object threshold, frames held, idle level, object level. Level 0 is a sixteenth of the cap and level 3 is half. Each block used the weights of its time, so compare within a block.

| Weights | Setting | Spend at equal recall | Rho per frame | Recall | mAP50 | Median delay |
| --- | --- | --- | --- | --- | --- | --- |
| Early | constant, half the cap | 1 | 0.526 | 0.237 | 0.538 | 0 |
| | 0.3, 0.3, 8, 2, 3 | 0.72 | 0.462 | 0.253 | 0.553 | 0 |
| | 0.2, 0.3, 8, 1, 2 | 0.64 | 0.471 | 0.264 | 0.553 | 0 |
| | 0.15, 0.2, 6, 0, 2 | 0.98 | 0.501 | 0.231 | 0.531 | 0 |
| | 0.15, 0.3, 6, 1, 1 | 0.97 | 0.506 | 0.234 | 0.539 | 0 |
| | 0.25, 0.2, 4, 0, 1 | 0.70 | 0.370 | 0.237 | 0.512 | 0 |
| | 0.1, 0.3, 4, 0, 0 | 1.09 | 0.522 | 0.213 | 0.537 | 0 |
| Middle | constant, half the cap | 1 | 0.526 | 0.202 | 0.590 | 0 |
| | 0.35, 0.5, 4, 1, 1 | 0.33 | 0.223 | 0.254 | 0.512 | 1 |
| | 0.35, 0.4, 4, 0, 1 | 0.25 | 0.133 | 0.201 | 0.459 | 5 |
| | 0.45, 0.4, 6, 1, 2 | 0.30 | 0.213 | 0.269 | 0.541 | 1 |
| | 0.3, 0.5, 3, 0, 0 | 0.40 | 0.146 | 0.144 | 0.375 | 4 |
| | 0.5, 0.35, 4, 0, 2 | 0.31 | 0.145 | 0.183 | 0.486 | 4 |
| Late | constant, half the cap | 1 | 0.526 | 0.452 | 0.723 | 0 |
| | 0.45, 0.4, 6, 1, 2 | 0.31 | 0.207 | 0.534 | 0.694 | 1 |
| | 0.35, 0.5, 4, 1, 1 | 0.26 | 0.212 | 0.599 | 0.685 | 1 |
| | **0.35, 0.4, 6, 1, 3** | 0.41 | 0.296 | 0.559 | 0.744 | 0 |

The first guess was that low thresholds would catch cyclists early. They did not save anything: the head was trained on busy streets, so on an empty one its false alarms pass 0.3 often enough to keep the controller at the rate.

Idling at level 0 delays the first detection by 4 to 5 frames. We chose the one late setting that also keeps mAP50 above constant noise, although two others save more: the feed's pedestrians should not pay for the saving.

## Result

On three other seeds with the final weights, the ratio was 0.38, 0.45 and 0.48; docs/accuracy.md has the table. The ratio is interpolated on a recall curve that is nearly flat between half the cap and the cap, from about 85 cyclists per seed, so it is noisy. The plainer figure is that the controller beat the recall of constant noise at the rate in every seed, for 60 to 64% of its spend.

## The decoy release

The levels are now epsilon 8, 16 and 32, and differ in how many objects they carry: 1, 2 and 4. One object is tracked almost as
well at 8 as at 32, so the controller idles there. It returns to the cap for 17 releases or a second, when a reply has a moving track of
score 0.3 or a status cell counts an object. The status is what tells a crowd from an empty street: at 8 a crowd forms no track.

Tracks' mAP50 and the spend relative to the cap, as means of 50 replays of three cameras that are occupied a third to half of the time:

| Policy | Car park | Overhead | Hall |
| --- | --- | --- | --- |
| Always the cap | 0.785 | 0.715 | 0.847 |
| The cap or a quarter | 0.786 at 0.64 | 0.709 at 0.64 | 0.841 at 0.62 |
| Half the cap for a single object | 0.760 at 0.44 | 0.717 at 0.46 | 0.834 at 0.47 |
| The cap for 3 releases after any score of 0.05 | 0.774 at 0.65 | 0.706 at 0.66 | 0.843 at 0.63 |
| **Half the cap for 150 releases after an object** | 0.777 at 0.76 | 0.717 at 0.76 | 0.851 at 0.75 |

Half the cap for a single object saves most, but costs the car park 0.025, above the limit of 0.02. Means of 14 runs had suggested
that the second row lost 0.03 too; that was noise.

The second row was the choice until `dpsplit detect` scored the hall at 0.81 to 0.84, against 0.90 in the replay. A recording is encoded 12
ticks ahead, so its level follows a reply 13 frames late, and a group that enters at the lowest level goes untracked for a second.
With that delay in the replay, the hall scored 0.83 (0.87 at 7 frames, 0.88 at 4), and 0.90 with the last row. That row raises the spend
from 0.28 to 0.31 at 5% activity, since only a track starts it, and `detect` then scored the hall at 0.89. A shorter lead would make a loaded machine miss ticks. Choosing the level at the release instead of
at the tick's request would remove the delay; it is not built.

The first version spent 0.40 of the cap on an empty street, and now spends 0.26. The head's birth rate had been tuned on busy streets, so
decoys made short tracks. The rate now follows the status count, and its floor is not tuned. A reply also carried every track's score, so
one parked car held the cap; it now carries the highest score of a track that moves.
