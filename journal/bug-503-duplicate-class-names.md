# Bug 503: a class name that occurred twice hid counts

**Found by:** one of the round's opening testers.

**Symptom:** A model with two classes named `pedestrian` gave 0 crossings of about 65, without a flag.

**Cause:** Nothing merged or refused equal names, and a count query kept one series per name.

**Fix:** A data set's classes of one name are merged when it is read. `init --model` and the approver refuse a new model with equal names. A query sums all series of a name, which corrects the counts that are already stored.

**Alternatives and limits:** Refusing such a file when it is parsed would stop a deployment of 0.3 that serves one. For that model, a zone's maximum occupancy is the larger of the two classes' maxima, since the maximum of their sum was never stored. `status` warns while such a model serves.

**Cost:** None.

**Test:** `tests/feed/test_class_names.py`, `test_status_names_a_serving_model_whose_classes_share_a_name`, and `test_classes_with_one_name_are_merged`.

**Open.** A zone's maximum is too low while a model of release 0.3 with such classes serves. The expected failure in `tests/feed/test_class_names.py` shows it.

**Left to try:** edges that merge the classes before they take the maximum. Stored maxima cannot be corrected.
