# Review of the decoy release

A reviewer (a model) who wrote none of the code checked the proof, a device's traffic, approval, the upgrade and the audit.
The scripts are in `experiments/privacy_review/`. The machine was shared, at loads of 20 to 190.

## Faults

| Fault | Evidence | Remedy |
| --- | --- | --- |
| `models approve` signed base weights that only a coordinator had supplied, and `import` signed a model that the coordinator had substituted. | Two tests, which failed before | New base weights need the approver's own file. |
| A person's `approve` had no limit on the coefficients. | The third row under Approval | A norm above 500 needs that file too. 500 itself was not attacked. |
| In a crowd, neighbours' cells biased the audit's estimates, and its model of the clip ignored the order. | PETS, 20 heads, 70 s, known secret: the audit 5.0% (chance), a plain likelihood 27.5% | The gradients are centred, and the clip follows the order. |
| The audit's linear features lost signal. | Store aisle, 20 heads, 60 s: 33% against 59% with the secret, 11% against 24% without | Each attacker also tries the likelihood of every cell. |
| The audit ignored the candidates' stillness. | Reading | It is carried. |
| The tick's period depends on the video if the board is too slow. | 720p noise: 34 ms, then 76 ms. Black and street videos kept their periods. | Documented. A fixed period would lose a slow board's frames. |
| A camera without its disk accepts a withdrawn approval if every server withholds the fleet statement. | Reading | Documented |
| A long stay repeats the attacker's error, where different appearances would average it out. | 5 minutes without the secret, 20 heads: 15%, 19% and 25% from 1, 3 and 6 appearances | None: those rates are lower estimates. |

## Approval

`train_hostile_coefficients.py` trains a head's colours into its box on real video, and keeps the outputs on the approver's
public clips. It had 2 to 4 CPU minutes, and left the motion layer alone. The base is the second of the three packaged
weight sets. Rates are for 10 s, among 100 heads, on one appearance of the training video, from 400 trials; each is the better
of the audit's attack and the reviewer's.

| Coefficients | Measurements | With the secret | Exact video only |
| --- | --- | --- | --- |
| None | | 12% | 3.2% |
| Norm 248 | Pass, and `--watch` signed | 15% | 3.8% |
| Norm 1,275 | Pass | 97% | 5.5% |
| Norm 2,125, without the public clips | Refused for six causes | Not run | Not run |

We expected the norm of 250 to be useless. It held against this short attack, which proves nothing about a longer one.

With the final weights, the same appearance gives 8.0% with the secret and 3.5% without it. Over an actual 60 s of that
video and among 20 heads (chance 5%), they give 63% and 12%; the reviewer's attack gives 53% and 11%.

The attack was repeated on the final weights with 20 CPU minutes for each norm. It trained on the store aisle and on the 100 heads
that `dpsplit audit --video --faces --appearance-count 3` then attacked, which favours the attacker. Each rate is from one run.

| Coefficients | Training loss, from 2 | `exact_video` | `estimated_warp` | `known_secret` | `estimated_warp` in 5 minutes |
| --- | --- | --- | --- | --- | --- |
| None | | 2.5% | 2.6% | 6.5% | 16.5% |
| Norm 248 | 1.84 | 2.0% | 1.7% | 6.0% | 13.2% |
| Norm 495 | 1.61 | 2.5% | 2.3% | 19.2% | 7.5% |

At the norm of 250, the loss did not fall after its first four minutes. The approver's measurements passed both models, even with
`--video` of the same footage: they paste synthetic faces, and the attack was trained on photographs. The limits therefore stay.

## What held

- **The bound.** The proof matches `levels.py` and `sample_cells`. All levels of 1 to 128 classes, at three aspects, are within their cost in 60-digit arithmetic. In 20,000 payloads per level, the clip, the dropout and the decoys had their rates. 5,000 frames with NaN, infinite and degenerate candidates changed no size.
- **Traffic.** `dpsplit detect` on black, street, covered and noise videos sent the same calls and timestamps, and one size per level. Only the levels differed, which follow earlier releases. Random bytes as replies caused no error.
- **Masks.** In 40 random geometries, masked pixels changed no input of the network, the view monitor or training.
- **The warp's secret** was the same after the upgrade, a renewal and two steps of a rotation. No server's file or backup held the key.
- **The upgrade.** A camera of `8aa761b` sent no release after `enroll local`, `budget raise --all`, `enroll renew` and `offloading resume`. `budget open` shows both guarantees first.
- **Reruns.** A file's reserved frames were not released again, also with an empty data directory.
- By reading alone: the charge before a release, one payload across retries and hedges, long grants, deltas, and the separation of gradients from detection.

## Not checked

Live sources, fine timing (`audit --timing`), plates, driving cameras, the trained attacker, and an attacker who learns the
warp from weeks of releases and video. The audit's control is planted behind the detector, so it tests the statistic, and not the pasting.
