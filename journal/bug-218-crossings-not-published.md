# Bug 218: stored crossings never reached MQTT

**Found by** two of the round's opening testers, and a reading of the history. Events were lost after a clean restart, and 16 of 30 beside a service with a full disk.

**Cause.** The right to publish a report was offered once, to a service that was connected at that moment, whether or not it then stored the report. Events waited only in memory.

**Fix.** A service stores the events with the counts, and deletes them once the broker has acknowledged them at QoS 1. The edge repeats its offer until the service has stored the report, and prefers a service whose broker and disk work. Delivery changes from at most once to at least once: a crash or a lost connection just after a message can repeat it. Events are still lost with their service's disk, or if both the edge and that service restart between a read and its commit.

**Test.** `tests/feed/test_crossing_events.py`.
