# Bug 728: `devices --alerts` could skip cameras between its pages

**Found by** a developer, by reading. With over 10,000 matches, a camera that stopped matching shifted the later pages.

**Cause.** Pages were selected by their offset.

**Fix.** A later page begins after the last name.

**Test.** `test_an_acknowledgement_between_two_pages_hides_no_other_camera` in `tests/feed/test_alerts.py`.
