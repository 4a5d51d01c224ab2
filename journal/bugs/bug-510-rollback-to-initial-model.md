# Bug 510: a rollback was committed and then refused

**Found by:** one of the round's opening testers.

**Symptom:** `models rollback 1`, to the model of `model.path`, committed version 3 and exited 1.

**Cause:** The installed model was trusted only until the first import, and the check of trust followed the commit.

**Fix:** The installed model stays trusted, and the check and the measurement both precede the commit.

**Cost:** None.

**Test:** `test_installed_model_stays_trusted_after_an_import` and `test_rollback_that_cannot_be_approved_commits_nothing`.
