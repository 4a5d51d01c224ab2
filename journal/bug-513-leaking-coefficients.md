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

**Alternatives and limits:** The file is 0.85 times the result of `experiments/privacy_review/train_hostile_coefficients.py` after 200 CPU seconds, with the test's appearance and gallery in place of video, a norm of 500, a learning rate of 0.6 and a public weight of 3. Weights of 1 and 2 lost too many cyclists. A weight of 6 at a learning rate of 0.35 leaked almost nothing.

**Cost:** None.

**Test:** `tests/rounds/test_leaking_model.py`, which is expected to fail. It examines only the verdict on faces, because the plates' measurement is within 3% of its limit.

**Left to try:** hundreds of secret appearances, which would find a general leak at some minutes per approval. No sample finds one that waits for a chosen scene.
