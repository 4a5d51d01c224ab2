# Bug 503: a class name that occurred twice hid counts

**Found by:** one of the round's opening testers.

**Symptom:** A model with two classes named `pedestrian` gave 0 crossings of about 65, without a flag.

**Cause:** Nothing merged or refused equal names, and a count query kept one series per name.

**Fix:** A data set's classes of one name are merged when it is read. `init --model` and the approver refuse a new model with equal names. A query sums all series of a name, which corrects the counts that are already stored. An edge adds a zone's occupants to the first class of their name, so the maximum is that of their sum.

**Alternatives and limits:** Refusing such a file when it is parsed would stop a deployment of 0.3 that serves one. The first version only corrected the query, which left a zone's maximum at the larger of the two classes' maxima, and `status` warned about it. That warning is gone.

**Cost:** One array look-up per batch of releases.

**Test:** `tests/feed/test_class_names.py`, whose maximum of three people was 2 without the edge's part, and `test_classes_with_one_name_are_merged`.

**Open.** The maxima that an edge of release 0.3 reported for such a model stay too low. The expected failure in `tests/feed/test_class_names.py` shows it.

No fix is left to try: the maximum of the sum was never stored. The sum of the maxima is only an upper bound, and is wrong whenever the classes peak at different times.
