# A third early split, against a local network of the same cost

## Problem

The brief has the board run a few layers and the edge the rest (bug 321), and the packaged network is too slow for a Cortex-A53. Two earlier
early splits failed on their epsilon ([decoy-release.md](decoy-release.md)). Neither had a fair rival: what does the board achieve alone with the
operations that the encoder would take?

**Every figure here is the prototype's, one run each, against release 0.3.** It was not repeated when its scripts moved to
[experiments/early_split/](../experiments/early_split/README.md), whose `results.txt` has each camera's figures.

## Options

Each split sends 1,078 bytes per frame, from about 58 MMAC on the board to a tail of 402 MMAC. Each variant trained for 2 to 6 core-hours. mAP50 is the mean of
12 held-out real cameras. The attacker is trained, lacks the video, and picks one of 100 pasted heads in 10 s, in 100 to 200 trials.

| Design (name in `results.txt`) | Epsilon per frame | mAP50 | Near head | Head at a door |
| --- | --- | --- | --- | --- |
| The packaged network, 524 MMAC: device; tracks | 32 | 0.75; 0.61 | 1.0% | 6.6% |
| A local network of 54 MMAC (`thin3`): device; tracks | 32 | 0.62; 0.51 | | |
| Split, almost no noise (`f96b`, `f96c`) | No useful bound | 0.64 to 0.66 | 50% | 98% |
| Split (`f96_sweep@2`) | 13,032 | 0.60 | 30% | 98% |
| The same with a penalty on swapped heads, behind the local network's trunk (`trunk_sweep@2`) | 13,032 | 0.58 | 4% | 46% |
| Split with a clipped frame (`f96_sweep@6`) | 534 | 0.50 | 19% | 94% |
| Split with a tighter clip (`f96_sweep@8`, `trunk_sweep@8`) | 61 | 0.18 to 0.24 | | |

The first row's attacker is that of [door-leak.md](door-leak.md), before its remedies.

## Decision

The split stays late, and a weak board gets a small network in front of the same release. Wherever a split matched the local network's 0.62, heads were
identified. Where it matched that network's tracks, its epsilon was 17 times as high, and heads still were. A tail takes about 1.6 to 3.4 ms per frame in int8, so
600,000 frames/s would need 1,000 to 2,000 edge cores.

## What failed, and what misled

- **Reconstructions show only silhouettes** (12 to 25 dB), so the releases look safer than they are. Identification is the test.
- Earlier releases as the tail's context gained nothing: 0.640 against 0.639.
- A receptive field of 32 pixels in place of 96 lost 0.035, and an attacker with the video still identified every near head.
- The networks overfitted their cached examples: the local one's loss was 98 on fresh examples and 90 on cached ones. A longer training would raise both rivals.

## Limits

The attack has one pose per head, and its training has the same corridor and people as its test. The training videos include research data, so none of these
weights can be packaged.
