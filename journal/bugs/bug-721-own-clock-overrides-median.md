# Bug 721: after a joint restart, the service's wrong clock outvoted three right ones

Superseded: servers no longer vote on the time (`synchronised-clocks.md`).

**Found by** a tester. 30 observed seconds were dated 10 minutes ahead.

**Cause.** The service started from its own clock, and took the first median as a step that needs 30 s.

**Fix.** Until an edge supplies the previous time, or most clocks agree, each new voter applies the median at once. An edge with a saved time keeps it while further votes are expected. The first version brought bug 206 back for first votes, as its test showed; those that arrive with the end of a pause are now ignored.

**Test.** `test_a_service_that_starts_with_its_edges_takes_their_median_at_once` in `tests/feed/test_clock.py`, and `test_a_restarted_edge_keeps_its_time_until_that_of_the_service_has_settled` in `tests/edge/test_feed_time.py`.
