# The audit's attacks and its control

## Problem

An attack that fails shows nothing unless it is strong, and the audit must finish in minutes on a CPU. A full appearance
takes 150 renderings, encodings and releases, so training on tens of thousands of them would take hours.

## Design

The noise is Gaussian, so for a still subject the precision-weighted mean of the releases is a sufficient statistic. The
attack trains on that mean, computed from one clean frame (three for a moving subject), with fresh noise of the mean's
scale in each epoch. Only the trials pay for all 150 frames. A test holds the two noise scales equal.

Frames are aligned on the face with a periodic sinc shift. It is orthogonal, so it loses nothing and keeps the noise white.
For a moving subject the mean discards what aliasing would reveal; a model of all releases could do better, and was not built.

The encoder reads the edge's last reply, which would tie each frame to the noise of all earlier ones. The attacker is the
edge and may choose its replies, so it sends one constant reply, the most revealing of 33.

## The control

The first control attacked the four-channel cells before clipping. That was a wrong guess: the cells are trained for
detection under noise, and have already lost most of the identity.

| Input of the same network, early model | Training appearances | Faces identified |
| --- | --- | --- |
| Cells, less the empty scene | 16,000 | 10.5% |
| The same | 64,000 | 20.1% |
| Cells | 64,000 | 22.0% |
| First layer (24 channels), with the empty scene's as a second input | 64,000 | 72.7% |
| First layer alone | 64,000 | 74.6% |
| Projected values, no noise | 64,000 | 1.2% |
| Projected values, noise of `balanced` | 64,000 | 1.3% |

The first layer is also what an ordinary split would send, so it is the control.

## Why a second attacker is reported

The last two rows show that the trained attack fails with no noise at all: it cannot separate the face from the body, which
is pooled into the same values. Its failure is therefore weak evidence for the noise. The likelihood-ratio attack among 100
identities needs no training and gives the optimum for a still face, so the audit reports it as well.

| `balanced` weights | Median mu of a face swap | Informed, among 100 | Trained |
| --- | --- | --- | --- |
| First architecture, briefly trained | 1.28 | 4.6% | 0.8% |
| Second architecture, briefly trained | 1.16 | 4.5% | 1.4% |
| Halfway through the final run | 1.40 | 7.6% | 1.4% |
| Final | 1.63 | 8.5% | 1.4% |

Longer training made the releases reveal more, and only the informed attack detected it. At `accurate` it reaches 79%.
Penalising the swap distance in the loss, or masking the heads that replies predict, should lower both figures. Neither
was tried with this model.
