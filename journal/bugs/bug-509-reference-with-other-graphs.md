# Bug 509: a model with more than 12 classes could not be imported

**Found by:** one of the round's opening testers.

**Symptom:** `models import` exited 2, because the reference did not fit the new graphs.

**Cause:** The reference ran on the candidate's graphs, which have more class outputs.

**Fix:** Graphs differ only in that number, so the reference's output layers are padded or cut to it. The classes that it shares with the candidate are kept.

**Alternatives and limits:** Storing the reference's own graphs would not help a key directory that 0.3 wrote.

**Cost:** None.

**Test:** `test_reference_for_graphs_with_other_class_outputs_is_measured`.
