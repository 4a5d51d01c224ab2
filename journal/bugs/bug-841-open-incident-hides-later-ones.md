# Bug 841: an open incident hides a peer's later ones

**Found by** a developer, by reading. A service that stops during an incident lists that one until its own return, and copies none of the same subject and kind from that time.

**Cause.** An incident counts as recorded if it overlaps one of the service's own, and an open one overlaps all later ones.

**Fix.** A service records the times in which it was stopped or paused. If a peer's incident has ended in such a time, the service's own record takes that end, so later ones no longer overlap it. The same applies to a server's restart, which the service had listed as lasting for its whole outage.

Comparing the starts was rejected on paper: a service that starts during an incident dates it later, so each would list it twice. So was ending every open incident at a start, which splits each in two if there is no peer.

**Test.** The last two tests in `tests/feed/test_incidents.py`.
