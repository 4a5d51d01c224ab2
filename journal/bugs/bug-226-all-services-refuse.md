# Bug 226: all feed services could refuse count queries for minutes

**Found by** a reading of the journal.

**Cause.** A service that lacks reports refuses, since its peer may have returned them. All did so while all read a backlog, and one did while it copied an hour after an edge's death.

**Partly fixed.** After 3 s without a current service, the client asks all of them, and takes the most complete answer for each series and interval. No answer of any service was higher, so no count falls. A dead edge's last reports are relayed (bug 211).

**Open.** A backlog still blocks queries that reach into it if a service does not answer, or if one has just started: it cannot tell that its disk is not an old copy, so only the edges can prove that its counts are not below earlier answers. A backup still needs one current service.

**Tests.** `test_services_that_all_read_a_backlog_answer_together_with_every_returned_count`, and the expected failure `test_services_that_all_start_with_a_backlog_answer`, in `tests/feed/test_peers.py`.

A prototype let each edge state the first minute of its unread reports, and answered the queries that end before it. With both services started on a backlog, it answered a query that ended an hour earlier, and still refused one that reached the present, as `dpsplit counts` and the page do by default. A first version, which ignored that an edge may be down, refused both. It was not kept, since it decodes an edge's whole backlog in every poll.

A second prototype kept each report's first minute in a table of the edge's log. Two services started on a backlog of 1,500 reports, which they read at different rates. An edge that was gone had supplied 20 crossings three hours earlier. Each service got five queries of each kind:

| Variant | Query that ends an hour ago | Query that reaches the present |
| --- | --- | --- |
| It waits for the peer's counts | The faster service answered 20. The slower one refused all, since its copy from the peer waits for the backlog. | All refused |
| It does not wait | Both answered 20, but a service with a new disk answered 0, which breaks F2. | All refused |

The first variant was not kept. It answers no default query, and F2 would depend on a bound that it lacks for the reports of release 0.3, for those in an edge's memory, for those that are dated again after a reboot, and for those written since the last poll.

## Queries of earlier intervals

A third version has that bound, and was kept. With each report, an edge records the first minute of its counts, and its answers state the lowest such minute of all unread reports, also after a step back of the clock.

| Kind of report | Bound |
| --- | --- |
| Written by an earlier release, late, or on a failing disk | None, so the service refuses |
| In the edge's memory | Its own first minute |
| Dated again after a reboot | Lowered by the largest correction, and none while undated |
| Written since the last poll | The query waits for a poll that begins after it |

The service then asks its peers for the coverage of the query's hours, and refuses if it lacks any. So a service with a new disk does not answer 0.

On real processes, two edges held 14,320 reports of ten hours, padded to 50 kB, with one step back of 90 minutes. For 80 s, one or both services lost their disks about every 30 s, while clients queried random ranges. All 1,873 answers equalled the edges' counts. At least 186 of them came during a backlog, and 285 queries were still refused for one. A first run had 822 apparently wrong answers, none from a backlog: the script had given two runs the same sequences, which rightly count once.

**Cost.** An edge decodes each report once, and writes one row of an optional table with it. Two optional message fields.

**Tests.** `tests/feed/test_backlog_queries.py`. On the source before the third version, 7 of its 8 cases failed. Three showed the bug: the service still refused after 30 s. Four only lacked the new field or table. The case `early_report`, which requires a refusal, passed.

No fix is left to try for queries that reach the present, since answering them would break F2.
