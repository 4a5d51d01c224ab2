# Bug 504: an overwritten `model.path` was compared with itself

**Found by:** one of the round's opening testers.

**Symptom:** A model with an mAP50 of 0 that had overwritten the file of `init --model` was imported, and served.

**Cause:** `init` stored the path, and that file was the reference until the first approval.

**Fix:** `init --model` copies the file into the deployment, under its digest. For configurations that exist or are written by hand, a candidate is also compared with the serving model until the key has a stored reference.

**Alternatives and limits:** The serving model cannot replace the local reference, because a hostile coordinator would then choose what it is compared with.

**Cost:** One more measurement at a first approval, if the two models differ.

**Test:** `test_model_that_overwrote_the_installed_file_is_compared_with_the_serving_one` and `test_init_keeps_its_own_copy_of_the_model`.
