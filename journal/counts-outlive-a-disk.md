# Counts outlive a disk

## The problem

In release 0.2 the feed service held the only copy of counts and lines. An edge pushed a report, and forgot it once it was acknowledged. Four faults followed from that:

- After a rollback of its directory, 3,701 acknowledged crossings were gone, a part of their time still counted as observed, and the service reported no problem.
- After a lost disk, the lines were gone. Edges kept counting with layout identifiers that the service no longer knew, so it acknowledged every crossing and discarded it.
- An edge's backlog was 128 MiB of memory, which is 15 minutes in the largest district, and a restart lost it.
- A clock that was a year ahead for 10 s made retention delete everything.

## The design, and what else was considered

**Services pull; edges do not push.** With a push, an edge needs a cursor per service, and a wiped service needs a way to reset it. With a pull, the cursor is the last row that the service has stored, so a rollback resets it by itself. A pull also gives a read barrier: a query waits for the next poll of every reachable edge, so a client that fails over sees no count decrease. The price is about 0.2 s per query, and 96 small calls per second for 24 edges. Long polling would shorten the first, but needs a second kind of call for the barrier. Liveness is still pushed, so that it never queues behind counts.

**A report names its own cameras, lines and classes.** Storing it needs neither the store nor an earlier report, so no crossing can be acknowledged and dropped. Identifiers are hashes of those names, and equal in every service and backup. Those of format 1 were made by one service only, so they stay valid, and the upgrade rewrites no archived hour.

**Copies merge by maximum.** Three ways to recover from a peer were weighed, on paper only:

| Option | Why not, or why |
| --- | --- |
| Peers keep and relay the raw reports | Reports take about 20 bytes per crossing (measured), so a day of the whole fleet is larger than months of counts. History older than a day would still need a second mechanism. |
| Adopt a snapshot of the peer's database | A plain restart while one edge is down would copy everything, and it loses what only this service had. |
| Copy hours into a separate table, and take the larger record at query time (chosen) | It needs no cursor, repeating it is harmless, and a backup is restored by the same code. |

The maximum is exact when one side has all reports of a camera's minute. It is too low, never too high, when a camera changed edges in that minute and each side has another part. A first version copied an hour once. Reading it again showed that the minute of a failover then stays short on the wiped service for as long as the dead edge is away, so a current hour is copied repeatedly for 75 s.

**Overlapping sessions.** The first report to claim a range of sequences keeps it. Letting the higher epoch win is independent of order, but would take back a count that a query has returned. Devices give each sequence to one epoch, so the claims only guard against a fault of that rule.

**The tail.** Observed time was first reported every 5 s, so a dead edge lost up to 5 s whose crossings had arrived; the goal is 2 s. Reporting every camera's second would raise the fleet's streams from about 20,000 to 40,000 per second at any load, on disk too. Instead each response carries the unreported seconds without totals, and a service stores that tail only when the edge stops answering. In a simulation of 45 s with one edge killed, its four sampled cameras lacked 1, 1, 1 and 2 s.

**An edge's own disk.** The first version opened its file at the start and served only durable reports. An edge on a full disk would then not have started, although detection needs no disk. It now serves from memory while the disk fails.

**Clocks.** Trusting the feed service's clock misdates every count when that one is wrong, and trusting each edge's misdates a district. The time is the median of all, and a step must last 30 s. On one machine all clocks step together, so retention has a clock of its own, which gains at most 10 s per second of running time. A factor of 2 was the first choice; a machine that runs 8 hours a day would never have caught up with it. Edges expire reports by running time alone.

**MQTT.** Electing one service loses events until the election ends. Publishing from the edges cannot know which crossings a service dropped as duplicates, and would change the broker's access rules. So an edge marks each report in the first response that it gives to a connected service.

## What F2 can promise

With an edge down and the only service wiped, that edge's counts are missing until it returns. The checker therefore excuses a lower answer only while a second fault is in force, and never in the final answers, unless both an edge's and a service's disk were lost.

## Incidents, and lines after a restore

Incidents were on one service's disk only. Adding them to the coverage of their hour would have reused the copying of counts, but every camera's alert would then have copied that hour for the whole fleet. They travel in pages of their own instead. Two services date one outage slightly apart, so an incident is skipped if one of the same subject and kind overlaps it within 2 s. An incident that is still open is not copied, since every service sees its cause.

A restore returned lines and zones to the backup's without a word. The operator's change log cannot repeat those changes, because most come from the page. Each feed service now keeps a dated copy of every setup, and writes back the newer ones. The original log entries since the backup stay lost; one entry records the write-back.
