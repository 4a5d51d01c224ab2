# Bug 733: a service refused count queries for up to 75 s after a slow copy

**Found by** a tester, in the fix of bug 210. After a disk stall, `counts` failed for 36 to 54 s once the peer had stopped.

**Cause.** Every query needs a new poll of the peer, and the pause between copies, three times their duration, could not be interrupted.

**Fix.** A query ends that pause. Frequent queries therefore make the repeated copies of an open hour continuous.

**Test.** `test_a_query_ends_the_pause_that_follows_a_slow_copy` in `tests/feed/test_peers.py`.
