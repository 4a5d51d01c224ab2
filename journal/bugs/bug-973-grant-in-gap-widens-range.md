# Bug 973: one bad sector could make a service repeat hours of MQTT events

**Found by** a tester of the fix of bug 218, by reading. A test then reproduced it: with report 2 of 20 in a gap and only 19 and 20 unpublished, the peer queued 3 to 20.

**Cause.** The grant of a skipped report lasts until that report is stored (bug 852). An edge listed one range for each publisher and run, from its first grant to its last. If the edge and the publisher were then both away for 60 s, the peer published all of that range from its relay.

**Fix.** The edge splits each range at the gaps of every service's latest poll. One range for each sequence of consecutive numbers was rejected on paper: while the broker is down, two services' grants can alternate for thousands of reports.

**Cost.** Up to two more ranges for each gap. An edge that has restarted knows a publisher's gaps only after its first poll, and until then uses those of the other services.

**Test.** `test_a_grant_in_a_gap_makes_no_peer_repeat_the_published_reports_after_it` in `tests/feed/test_peer_grants.py`, which fails without the fix. It was not shown on separate processes.
