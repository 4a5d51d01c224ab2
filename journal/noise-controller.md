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
