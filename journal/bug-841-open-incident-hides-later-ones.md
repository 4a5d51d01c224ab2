# Bug 841: an open incident hides a peer's later ones

**Found by** a developer, by reading. A service that stops during an incident lists that one until its own return, and copies none of the same subject and kind from that time.

**Cause.** An incident counts as recorded if it overlaps one of the service's own, and an open one overlaps all later ones.

**Open.** Comparing the starts was rejected on paper: a service that starts during an incident dates it later, so each would list it twice. The peer still has the right list.

**Test.** The expected failure in `tests/feed/test_incidents.py`.

**Left to try.** End a starting service's open incidents at its last running time, and let the peer's record extend them.
