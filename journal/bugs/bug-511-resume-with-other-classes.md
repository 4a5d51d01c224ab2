# Bug 511: `train --resume` swapped classes

**Found by:** one of the round's opening testers.

**Symptom:** After the data set's classes had been reordered, the resumed model scored 0.

**Cause:** A checkpoint had no class names.

**Fix:** It stores them, and `--resume` refuses others.

**Alternatives and limits:** A checkpoint of 0.3 has no names. It still resumes, with a warning.

**Cost:** None.

**Test:** `test_resume_refuses_another_order_of_the_classes`.
