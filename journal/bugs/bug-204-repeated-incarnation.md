# Bug 204: a camera that was enrolled again after a restore counted 0

**Found by** one of the round's opening testers. None of 22 crossings was stored, and the rows had no flag.

**Cause.** Crossings were deduplicated by name, incarnation and sequence. The new account used incarnation 1 again, so its crossings fell into the old claim.

**Fix.** A stream's identifier holds a tag of the device's process, or of its key for a camera of release 0.3. Only streams with equal tags can share releases.

**Test.** `test_a_run_that_repeats_the_incarnation_of_a_lost_account_is_counted` in `tests/feed/test_observed_time.py`.
