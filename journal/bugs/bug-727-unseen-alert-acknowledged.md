# Bug 727: the page acknowledged alerts that it had not shown

**Found by** one of the round's opening testers, as a lead. An alert that began after the page's last poll, or while the request was delayed, was hidden too.

**Cause.** The request named only the camera.

**Fix.** The page sends the kind and the start of each alert that it shows, and the service acknowledges no other. `dpsplit acknowledge` shows none, and still acknowledges the current ones.

**Test.** `test_an_acknowledgement_hides_only_the_alerts_that_the_operator_has_seen` in `tests/feed/test_alerts.py`.
