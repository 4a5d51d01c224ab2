# Bug 850: crossings that the broker refused were deleted as delivered

**Found by** a tester. After a change of `feed.topic_prefix`, 0 of 61 crossings were published, and `status` exited 0.

**Cause.** Every PUBACK counted as a delivery, whatever its reason code.

**Fix.** The service repeats each refused message every 2 s, until the broker takes it or it expires. Meanwhile it is unhealthy, and edges prefer another service.

**A regression.** In that version, a message that the broker always refused delayed the service's later ones for up to 24 hours. The service now sends each new report once, and deletes those that the broker has taken. It retries the others between new ones, in pages of 1 MiB, and waits 2 s after a page with a refusal. In 20 runs against a mock broker with random refusals, also of parts of a report, every payload arrived exactly once.

**Cost.** A refused crossing arrives after later ones. While it waits, the edge keeps the grants of the later reports, so another service repeats them if this one is away for 60 s. Reading and deleting 200,000 queued reports takes 0.72 s, against 0.67 s with a deletion by range.

**Tests.** `test_crossing_that_the_broker_keeps_refusing_delays_no_later_one` and `test_crossings_that_the_broker_refuses_are_a_problem_and_wait_until_it_takes_them` in `tests/feed/test_crossing_events.py`.
