# Bug 316: an attacker with the video identifies heads (open)

- **Found by:** A reading of the journal and manual.
- **Cause:** Another head changes the detector's boxes and scores slightly, and the releases of five minutes average the noise away.
- **Fix:** None. A loss of up to 0.03 in the tracks' mAP50 was allowed for a clearly smaller leak.
- **Test:** An expected failure in `tests/device/test_unmet_promises.py`.

The audit's informed attackers ran unchanged, and knew each variant. There were 24 heads from MOT15, so chance is 4%, and six appearances from the store aisle, the warehouse and ETH-Pedcross2. Each cell is the percentage identified in 10 s / in 5 minutes, with standard errors of about 1 and 4 points. mAP50 is the mean of seven cameras with their authors' boxes.

| Variant | mAP50 | `exact_video` | `estimated_warp` | `known_secret` |
| --- | --- | --- | --- | --- |
| The product | 0.49 | 7 / 9 | 8 / 26 | 19 / 100 |
| 1.25 times the jitter | 0.46 | 5 / 8 | 5 / 24 | 19 / 99 |
| Twice the jitter | 0.36 | 5 / 10 | 5 / 24 | 13 / 100 |
| Ramps of 0.15 to 0.8 for the score, and 0.4 to 0.55 for the overlap | 0.49 | 8 / 12 | 8 / 35 | 20 / 99 |
| Ramps of 0.15 to 1, and 0.3 to 0.45 | 0.46 | 6 / 13 | 6 / 26 | 19 / 100 |
| Boxes averaged with the previous frame's | 0.42 | 6 / 6 | 7 / 28 | 20 / 99 |
| Heads blurred at the previous frame's boxes | Not measured | Not measured | Not measured | **99.5** / 100 |

- **The separation misled us.** `compute_separation` fell by 41% and 52% with the two ramps, but the attackers did as well as before.
- **Blurring the heads made the leak far worse.** The likely cause is feedback: a slightly different box moves the next blur, which changes the next boxes, and an attacker with the secret repeats all of it.

## Fresh noise on the network's input

Each pixel of the warped frame got new Gaussian noise. The heads and appearances are those above, and mAP50 is the tracks' mean on `pets`, `night_street`, `square` and `stroller`.

An attacker who averages over that noise keeps only a head's mean effect. We estimated that effect from the products of the features under two independent draws, each shared by all heads. The last column is an ideal test under Gaussian noise with that effect, and no attack on releases. It is an upper estimate: it gives 40% in 10 s for the product, where `known_secret` has 20%.

| Deviation, of 255 | mAP50 | Separation in 5 minutes | Identified in 5 minutes |
| --- | --- | --- | --- |
| 0, the product | 0.489 | 10.0 | 100% |
| 2 | 0.492 | Not measured | Not measured |
| 4 | 0.495 | 3.9 | 89% |
| 8 | 0.461 | 3.9 | 88% |
| 0, but the effect that two different warps share | 0.489 | 3.4 | 79% |

- **The noise removes most of what the secret adds, at no cost in mAP50 at a deviation of 4.** That part probably comes from the rounding of activations and the choice between near boxes, which only an exact copy repeats.
- **It leaves the head's mean effect, and more noise removes no more.** That is about as much as an attacker without the secret has already, so we expect no gain against those attackers. We did not run them.
- **The audit's attackers cannot judge it.** At a deviation of 8, `known_secret` is given the camera's own noise, and has 98% in 10 s. An attacker with one draw of its own has 6% in 5 minutes, because it does not average.

It was not applied: the heads would probably still be identified, and the audit's figures would no longer describe the product.


## A stronger penalty on heads

No GPU was available. So the packaged weights trained for only 400 s on three cores, with a penalty of 50 instead of 7, on 841 of their photographs and the procedural scenes. `known_secret` fell from 20% to 12% in 10 s, and from 100% to 99% in 5 minutes. The mAP50 of the four cameras fell from 0.49 to 0.39, three times the allowed loss.

## A long fine-tuning that did not run

No GPU was available later either, so **no further variant was trained**. Penalties of 20 and 50, with and without distillation from the packaged network, were prepared on 1,548 model-labelled photographs, and so was input noise. That training ran for two steps on a CPU.

Only the packaged weights were measured again, with 24 newly cut heads from MOT15 and 288 trials. `exact_video` identified 6% in 10 s and 14% in 5 minutes, `estimated_warp` 6% and 24%, and `known_secret` 21% and 100%. The four cameras' mAP50 was 0.487.

Left to try: a training of the packaged weights' length (210 core-hours, or a GPU) with a stronger penalty, together with input noise of deviation 4. It then needs an audit whose attackers average over that noise, and new accuracy figures.
