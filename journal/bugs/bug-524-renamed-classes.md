# Bug 524: a model with new class names was refused

**Found by:** one of the round's opening testers.

**Symptom:** Trained on `person`, a model scored 0.83 in `evaluate` and 0 at its import.

**Cause:** A class with an unknown name started at a logit of -4.5. A short training ranked its boxes well, which `evaluate` measures, but left their scores below those that are released. The refusal was right, and did not say why.

**Fix:** `train --data` runs the initial model on up to 16 images of each unknown class. If one of its classes that the data lacks finds 30% of those labels, the new class starts from it. The refusal names the minimum score.

**Alternatives and limits:** A kind of object that the initial model does not detect still needs a longer training. An initial model with its own graphs is matched by name alone.

**Cost:** None.

**Test:** `test_class_with_another_name_starts_from_the_class_that_detects_its_objects`.
