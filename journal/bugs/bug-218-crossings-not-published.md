# Bug 218: stored crossings never reached MQTT

**Found by** two of the round's opening testers, and a reading of the history. Events were lost after a clean restart, and 16 of 30 beside a service with a full disk.

**Cause.** The right to publish a report was offered once, to a service that was connected at that moment, whether or not it then stored the report. Events waited only in memory.

**Fix.** A service stores the events with the counts, and deletes them once the broker has acknowledged them at QoS 1. The edge repeats its offer until the service has stored the report, and prefers a service whose broker and disk work. Delivery changes from at most once to at least once: a crash or a lost connection just after a message can repeat it. The queue first held whole reports, mostly occupancy, and then fell a million events behind a drain; it now holds only crossings.

A tester found three further losses in that version. A service that got a report from its peer's relay dropped the edge's later offer (3 of 278 events). Reports that an unready service had left to a ready one were never offered again if that one restarted (13 of 158). An edge forgot the offers of a read that ended after its timeout (50 of 305). A late offer is now queued, such reports are granted to the ready service at once, and every read's offers are recorded.

A second tester restarted the edge while a report was granted to a stopped service, and 14 and 20 of about 220 events were lost. The edge now saves up to 1,000 grants with each report, in an optional field of its context. That script then lost 0 of 221, in one run. `test_a_report_stays_granted_to_a_stopped_publisher_across_restarts` in `tests/edge/test_feed_time.py` fails without it.

Events were still lost with their service's disk, and with a grant that an edge had not saved yet. A grant now lasts until the service reports that the broker has acknowledged it, and the edge writes it in the transaction that offers the report. After 60 s without a poll, its grants pass to a ready service, which gets those reports again. Passing them on as soon as their service is unready was rejected on paper, since every outage of the broker would then repeat events. A service also remembers across a restart which reports it has only from a relay, and publishes the first five of those unless its peer does, because their grants may have died with the edge.

On real processes, both services lost the broker for 20 s, and then one lost its disk while the edge was killed. 33 of 246 events were lost before this, and 0 of 245 after it, with none repeated.

**Cost.** A service that is away for over 60 s can repeat the events that it had queued. So can a cut link: ten cuts of 7 s repeated 7 of 277 events, and lost none. An outage of the broker for 80 s repeated none of 404.

**Test.** `tests/feed/test_crossing_events.py`.

## The loss of both the edge and the publisher

That still lost the waiting events. The other service has a third copy in its relay, but had no record of which reports its peer has published. After 10 simulated minutes, that relay held all 120 crossings. Publishing it when the edge and the peer fall silent would repeat up to 24 hours of events at every such outage, so that was rejected.

**Fix.** An edge's answers list the ranges that other publishers have yet to publish, and a peer's answers list its own first unpublished numbers. A service saves these grants. If neither source confirms one during 60 s in which the service could publish, it queues those reports from its relay. The peers' numbers alone were rejected on paper: they cannot show that a living edge has already passed a grant on, so the loss of one disk would repeat a whole outage's events. A service that returns with an old disk has its earlier identifier, so its peer's relay names the reports that are still granted to it.

On real processes, with two services, the broker was down for 40 s before the fault. One run each, in published and stored crossings:

| Fault | Before | After |
| --- | --- | --- |
| The edge and the publisher lose their disks | 13 of 22 | 16 of 16 |
| The edge loses its disk, and the publisher's is rolled back | 7 of 18 | 19 of 19 |
| Only the publisher loses its disk | | 21 of 21 |
| Only the edge loses its disk | | 18 of 18 |
| Both are down for 80 s, and the broker never is | 17 of 17 | 17 of 17 |

No run repeated an event. No count is touched, since such a report is only a late offer.

**Cost.** One optional table, which each maintenance pass rewrites, and five optional message fields. If an edge and a service are both away for over 60 s, the events that the service had not confirmed can be repeated. With three services, each of the other two publishes them. The third copy lasts only as long as the relay keeps it: 24 hours or 256 MiB.

**Tests.** `tests/feed/test_peer_grants.py`.
