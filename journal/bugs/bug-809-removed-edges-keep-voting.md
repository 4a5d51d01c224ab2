# Bug 809: removed edges kept their vote on the time for a day

**Found by** a tester of the fix of bug 807, which caused it. Two edges with a clock 300 s fast were replaced, removed from the fleet statement and revoked. Every running clock was right, but 16 of 16 crossings were dated in the future.

**Cause.** Nothing ended the vote of an absent server before a day had passed.

**Fix.** An absent server votes only while the fleet's configuration names it. The tester's script then gave 0 of 17.

**Cost.** An edge that has only announced itself loses its vote after 10 s, since its removal looks like an outage. [Bug 807](bug-807-outage-breaks-clock-tie.md) stays open for it.

**Test.** `test_edges_that_are_no_longer_configured_lose_their_votes` in `tests/feed/test_clock.py`, which fails without that condition.
