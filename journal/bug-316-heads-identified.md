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

Left to try: fresh noise on the network's input, which needs attackers that average over it, and a longer training with the penalty on heads.
