# Why an overloaded edge lost capacity

## Problem

At twice its capacity an edge must keep 90% of it. Runs gave 71 to 106%. Those trials lasted 3 s. In trials of 15 s, busy streets gave 57 to 75%.

## Cause

Our first guess was that devices back off together and leave the worker idle. That was wrong: the worker had over 90% of its core in every second. The head had become slower. A device that backs off releases every second or third frame. The prior of a birth grows with the interval, so more decoys passed the constant thresholds and became tracks. That lowered the capacity, and devices backed off further.

| Busy streets, one release per | Frame | 2 frames | 3 frames |
| --- | --- | --- | --- |
| Tracks per camera, before | 15 | 28 | 33 |
| The same, now | 15 | 12 | 20 |

## Options

`experiments/edge/skipped_frames.py` scores 54 procedural cameras, with four draws of the noise. It multiplies `min_birth_weight`, `min_existence` and `min_candidate_weight` by a factor. Its times are from a busy machine, and vary by a factor of 1.5.

| One release per | Factor | Microseconds per frame | mAP50: tracks; reply | Count error |
| --- | --- | --- | --- | --- |
| Frame | 1 | 16 | 0.721; 0.593 | 0.163 |
| | 4 | 15 | 0.714; 0.588 | 0.165 |
| 2 frames | 1 | 28 | 0.630; 0.477 | 0.245 |
| | 2 | 21 | 0.629; 0.478 | 0.245 |
| | 4 | 12 | 0.624; 0.473 | 0.238 |
| | 8 | 13 | 0.612; 0.466 | 0.243 |
| 3 frames | 1 | 43 | 0.540; 0.393 | 0.340 |
| | 4 | 20 | 0.543; 0.396 | 0.328 |
| 4 frames | 1 | 44 | 0.449; 0.317 | 0.432 |
| | 4 | 29 | 0.454; 0.319 | 0.417 |

The head uses the factor 4 for a release that follows a skipped frame, by the camera's declared rate. The replies to a camera that skips nothing are identical to the earlier ones, and a reply still depends only on its own session.

- Multiplying only `min_birth_weight` by the number of frames left 24 tracks at 2 frames. With `min_existence` too, it left 19.
- Not built: refusing whole cameras instead of thinning all. Those cameras would have no counts.
- Not built: the same factor for cameras that declare a low rate. It would change the measured accuracy on real footage.

## Result

`experiments/edge/compare_releases.py --hold-s 15` alternated 311fa27 and the change three times, on an otherwise idle Zen 3 virtual machine. The new code includes the [prefetching](edge-fleet-cost.md).

| Frames/s | Held | On time at twice that | Fraction |
| --- | --- | --- | --- |
| Before, uneven | 41,005; 40,026; 35,778 | 26,262; 33,544; 37,497 | 64; 84; 105% |
| After, uneven | 48,644; 46,364; 40,936 | 54,522; 48,740; 58,203 | 112; 105; 142% |
| Before, busy | 29,560; 26,973; 24,844 | 16,933; 16,371; 18,554 | 57; 61; 75% |
| After, busy | 31,313; 28,173; 26,120 | 33,592; 32,780; 29,471 | 107; 116; 113% |

A fraction can exceed 100%, because a held rate must be 99.9% on time. No checked reply was wrong. Three uneven overloads checked none, because only devices that lost no datagram are checked.
