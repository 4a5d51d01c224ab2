# Bug 209: a model with fewer classes crashed edges that publish to MQTT

**Found by** one of the round's opening testers. The edge exited as its cameras changed to a model without `vehicle`.

**Cause.** The snapshot paired the previous version's tracks with the new version's class names.

**Fix.** A change of classes clears the session's latest tracks. The tester's script now needs `--skip-class vehicle` for its import (bug 505).

**Test.** `test_a_snapshot_after_a_change_of_classes_has_no_track_of_the_previous_classes` in `tests/feed/test_observed_time.py`.
