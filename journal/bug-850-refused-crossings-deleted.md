# Bug 850: crossings that the broker refused were deleted as delivered

**Found by** a tester. After a change of `feed.topic_prefix`, 0 of 61 crossings were published, and `status` exited 0.

**Cause.** Every PUBACK counted as a delivery, whatever its reason code.

**Fix.** The service repeats each refused message every 2 s, until the broker takes it or it expires. Meanwhile it is unhealthy, and edges prefer another service.

**Cost.** A message that the broker always refuses delays that service's later ones for up to 24 hours.

**Test.** `test_crossings_that_the_broker_refuses_are_a_problem_and_wait_until_it_takes_them` in `tests/feed/test_crossing_events.py`.
