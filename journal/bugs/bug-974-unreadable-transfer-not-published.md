# Bug 974: an edge's unreadable report was never published, although a relay had it

**Found by** a tester of the fix of bug 218, by reading. It was then reproduced with an edge and two services in one process, and a real broker. The publisher stopped while the broker was down, and the edge's reads of its reports failed as corrupt. The crossing was counted, and 0 of 1 was published.

**Cause.** An edge ended the transfer of a report that it could not read or had deleted, and did not tell the new publisher.

**Fix.** The edge transfers such a report without content, until the service acknowledges it like any other. The service takes the content from its relay, if that has it. The same case then published 1 of 1.

**Cost.** No new field. A service without the fix ignores the empty report as malformed, and acknowledges it.

**Test.** `test_the_transfer_of_an_unreadable_report_publishes_its_copy_in_the_relay` in `tests/feed/test_peer_grants.py`, which fails without the fix. It was not shown on separate processes.

**Not followed.** By reading, a report that only a peer has stored, and whose running publisher has it in a gap, waits until the edge can read it again.
