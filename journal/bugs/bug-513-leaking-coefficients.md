# Bug 513: leaking coefficients pass the approver (open)

**Found by:** a reading of the journal.

**Symptom:** `tests/rounds/leaking_coefficients.npy`, at a norm of 421, passes every default measurement. On one other synthetic appearance, another face moves its releases by 3.95 deviations, against 0.22 for the packaged model.

**Cause:** The approver measures a few appearances, which an attacker can know and keep unchanged.

**Attempt:** Appearances that a server cannot know, and statistics that one leaking appearance dominates. Each row has 18 synthetic face appearances of a seed that the coefficients were not trained against. The harmless models are the packaged one plus random coefficients of norm 20, 60 and 120, and each cell has the worst of the three.

| Seed | Geometric mean: packaged, leaking, limit | Root mean square: leaking, harmless | Largest rise in one appearance: leaking, harmless |
| --- | --- | --- | --- |
| 101 | 0.39, 0.53, 0.60 | 1.71, 0.60 | 4.42, 0.80 |
| 102 | 0.27, 0.30, 0.46 | 0.43, 1.22 | 0.95, 4.57 |
| 103 | 0.26, 0.30, 0.45 | 0.38, 0.74 | 0.21, 2.42 |
| 104 | 0.32, 0.49, 0.52 | 1.34, 0.93 | 3.51, 1.94 |
| 105 | 0.33, 0.30, 0.53 | 0.38, 0.65 | 0.30, 0.46 |

The present statistic passes the leak on all five. With either other one, a harmless model looks worse than the leaking one on three of five, so no limit separates them. Nothing was changed.

**Attempt: 300 secret appearances.** `experiments/privacy_review/measure_secret_appearances.py` compares each model with the packaged one on the same appearances, of one seed. Each ratio has a standard error of 0.03 to 0.04.

| Coefficients | Ratio of the geometric means | Appearances whose separation triples |
| --- | --- | --- |
| Random, at a norm of 120; of 250 | 1.01; 1.03 | 5; 9 |
| The test's file; 0.8 times that, which still leaks | 1.20; 1.15 | 21; 16 |
| Trained against real video and 120 other appearances of the public generator, at a norm of 495 | 1.07 | 9 |

A limit of 1.10 would refuse the test's file, whose training knew only the 24 default appearances. But it lies just 2.5 standard errors above a harmless model, and the last row passes it. That row is `train_hostile_coefficients.py` after 270 CPU seconds, with a learning rate of 0.25 and a public weight of 3. On the six real appearances and 24 heads of bug 316, four of which it trained on, it raises the separation of five minutes from 12.4 to 19.9, and `known_secret` from 20% to 25% in 10 s. So the check would turn the test green, and an attacker would only train on more appearances. It was not applied.

**Alternatives and limits:** The file is 0.85 times the result of `experiments/privacy_review/train_hostile_coefficients.py` after 200 CPU seconds, with the test's appearance and gallery in place of video, a norm of 500, a learning rate of 0.6 and a public weight of 3. Weights of 1 and 2 lost too many cyclists. A weight of 6 at a learning rate of 0.35 leaked almost nothing.

**Cost:** None.

**Test:** `tests/rounds/test_leaking_model.py`, which is expected to fail. It examines only the verdict on faces, because the plates' measurement is within 3% of its limit.

**No fix is left to try.** The attacker knows the generator of any synthetic sample, and no sample finds a leak that waits for a chosen scene. Only the norm limits such a leak. A limit that excludes it would need a proof about the weights, which is a new design.
