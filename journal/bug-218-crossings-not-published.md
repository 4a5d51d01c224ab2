# Bug 218: stored crossings never reached MQTT

**Found by** two of the round's opening testers, and a reading of the history. Events were lost after a clean restart, and 16 of 30 beside a service with a full disk.

**Cause.** The right to publish a report was offered once, to a service that was connected at that moment, whether or not it then stored the report. Events waited only in memory.

**Fix.** A service stores the events with the counts, and deletes them once the broker has acknowledged them at QoS 1. The edge repeats its offer until the service has stored the report, and prefers a service whose broker and disk work. Delivery changes from at most once to at least once: a crash or a lost connection just after a message can repeat it. The queue first held whole reports, mostly occupancy, and then fell a million events behind a drain; it now holds only crossings.

A tester found three further losses in that version. A service that got a report from its peer's relay dropped the edge's later offer (3 of 278 events). Reports that an unready service had left to a ready one were never offered again if that one restarted (13 of 158). An edge forgot the offers of a read that ended after its timeout (50 of 305). A late offer is now queued, such reports are granted to the ready service at once, and every read's offers are recorded.

A second tester restarted the edge while a report was granted to a stopped service, and 14 and 20 of about 220 events were lost. The edge now saves up to 1,000 grants with each report, in an optional field of its context. That script then lost 0 of 221, in one run. `test_a_report_stays_granted_to_a_stopped_publisher_across_restarts` in `tests/edge/test_feed_time.py` fails without it.

Events were still lost with their service's disk, and with a grant that an edge had not saved yet. A grant now lasts until the service reports that the broker has acknowledged it, and the edge writes it in the transaction that offers the report. After 60 s without a poll, its grants pass to a ready service, which gets those reports again. Passing them on as soon as their service is unready was rejected on paper, since every outage of the broker would then repeat events. A service also remembers across a restart which reports it has only from a relay, and publishes the first five of those unless its peer does, because their grants may have died with the edge.

On real processes, both services lost the broker for 20 s, and then one lost its disk while the edge was killed. 33 of 246 events were lost before this, and 0 of 245 after it, with none repeated.

**Cost.** A service that is away for over 60 s can repeat the events that it had queued. So can a cut link: ten cuts of 7 s repeated 7 of 277 events, and lost none. An outage of the broker for 80 s repeated none of 404. An event has two copies, at its edge and at its publisher, so only the loss of both loses it.

**Test.** `tests/feed/test_crossing_events.py`. Its expected failure shows the loss of both copies, which is open.

The other service has a third copy in its relay, but no record of which reports its peer has published. After 10 simulated minutes, that relay held all 120 crossings. Publishing it when the edge and the peer fall silent would repeat up to 24 hours of events at every such outage, so that was rejected.

Left to try, and not prototyped: the services could exchange the numbers of their first unpublished reports, which would limit those repeats. That extends their protocol.
