# Bug 513: leaking coefficients pass the approver (open)

**Found by:** a reading of the journal.

**Symptom:** `tests/rounds/leaking_coefficients.npy`, at a norm of 421, passes every default measurement. On one other synthetic appearance, another face moves its releases by 3.95 deviations, against 0.22 for the packaged model.

**Cause:** The approver measures a few appearances, which an attacker can know and keep unchanged.

**Fix:** None was tried.

**Alternatives and limits:** The file is 0.85 times the result of `experiments/privacy_review/train_hostile_coefficients.py` after 200 CPU seconds, with the test's appearance and gallery in place of video, a norm of 500, a learning rate of 0.6 and a public weight of 3. Weights of 1 and 2 lost too many cyclists. A weight of 6 at a learning rate of 0.35 leaked almost nothing.

**Cost:** None.

**Test:** `tests/rounds/test_leaking_model.py`, which is expected to fail. It examines only the verdict on faces, because the plates' measurement is within 3% of its limit.
