# Bug 226: all feed services could refuse count queries for minutes

**Found by** a reading of the journal.

**Cause.** A service that lacks reports refuses, since its peer may have returned them. All did so while all read a backlog, and one did while it copied an hour after an edge's death.

**Partly fixed.** After 3 s without a current service, the client asks all of them, and takes the most complete answer for each series and interval. No answer of any service was higher, so no count falls. A dead edge's last reports are relayed (bug 211).

**Open.** A backlog still blocks queries if a service does not answer, or if one has just started: it cannot tell that its disk is not an old copy, so only the edges can prove that its counts are not below earlier answers. A backup still needs one current service.

**Tests.** `test_services_that_all_read_a_backlog_answer_together_with_every_returned_count`, and the expected failure `test_services_that_all_start_with_a_backlog_answer`, in `tests/feed/test_peers.py`.

A prototype let each edge state the first minute of its unread reports, and answered the queries that end before it. With both services started on a backlog, it answered a query that ended an hour earlier, and still refused one that reached the present, as `dpsplit counts` and the page do by default. A first version, which ignored that an edge may be down, refused both. It was not kept, since it decodes an edge's whole backlog in every poll.

**Left to try:** the same with each report's first minute in the edge's log, which helps only queries of earlier intervals. No fix is left for the others, since answering them would break F2.
