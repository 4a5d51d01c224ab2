# Bug 806: a service forgot the grants that its peer could not store

**Found by** a tester of the fix of bug 218. One service had a full disk, the other was stopped for 25 s, and the edge then lost its disk. Only 60 of 88 and 34 of 77 stored crossings were published.

**Cause.** A peer's answer ended all of its grants that were not in its queue, so a report that it had never stored counted as published.

**Fix.** The answer also has the peer's last stored numbers, from the same snapshot as its queue, and ends only the grants up to them. The others stay unconfirmed, so the peer gets them with the relay, or this service takes them after 60 s. The tester's script then gave 77 of 77, none repeated.

**Cost.** Two optional message fields.

**Test.** The case of a full disk in `test_a_grant_is_abandoned_only_if_neither_its_edge_nor_its_publisher_has_it`, in `tests/feed/test_peer_grants.py`. On the source before the fix, whose `record_peer_queue` was given an ignored third parameter, that case failed its assertion and the other seven passed.

**Leads.** The tester read two further leads, each of which needs a bad sector and another fault. A grant in a permanent gap widens the range that an edge lists, so an outage of both the edge and the publisher could repeat all events since. An edge ends the transfer of a report that it cannot read, although a relay may hold it. They became [bug 973](bug-973-grant-in-gap-widens-range.md) and [bug 974](bug-974-unreadable-transfer-not-published.md).
