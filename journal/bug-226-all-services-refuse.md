# Bug 226: all feed services could refuse count queries for minutes

**Found by** a reading of the journal.

**Cause.** A service that lacks reports refuses, since its peer may have returned them. All did so while all read a backlog, and one did while it copied an hour after an edge's death.

**Partly fixed.** After 3 s without a current service, the client asks all of them, and takes the most complete answer for each series and interval. No answer of any service was higher, so no count falls. A dead edge's last reports are relayed (bug 211).

**Open.** A backlog still blocks queries if a service does not answer, or if one has just started: it cannot tell that its disk is not an old copy, so only the edges can prove that its counts are not below earlier answers. A backup still needs one current service.

**Tests.** `test_services_that_all_read_a_backlog_answer_together_with_every_returned_count`, and the expected failure `test_services_that_all_start_with_a_backlog_answer`, in `tests/feed/test_peers.py`.

**Left to try.** Answer the queries whose cameras and intervals no backlog touches. Answering the others would break F2.
