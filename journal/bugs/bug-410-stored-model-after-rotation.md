# Bug 410: a camera dropped its approved model after a rotation

**Found by:** one of the round's opening testers.

**Symptom:** After `rotate finish`, a restarted camera detected with the packaged model until an edge answered. It also forgot its serial number.

**Cause:** The stored file had to carry a current coordinator's signature.

**Fix:** That signature vouches only for the version number. Without it the camera keeps the weights and the serial number of their approval, as version 0, and stores the new signature from its next download.

**Cost:** None.

**Test:** `test_stored_model_keeps_its_approval_after_the_coordinators_key_is_retired`.
