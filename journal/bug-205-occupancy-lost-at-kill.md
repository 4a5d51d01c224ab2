# Bug 205: a killed edge's last seconds had an occupancy of 0

**Found by** one of the round's opening testers. Six people had left a zone 2.5 s before the kill, and `max_occupancy` was 0.

**Cause.** Occupancy waited for every fifth report, while the tail saved the same seconds as observed.

**Fix.** A camera with zones has everything in each report, and no tail. The tester's script timed its kill by the tail, so it now takes that from a second camera, which has only a line.

**Test.** `test_occupancy_is_stored_with_its_observed_second` in `tests/feed/test_observed_time.py`.
