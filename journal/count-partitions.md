# Partitions of the counts, and what a feed service's time goes to

## Problem

In the full fleet both feed services ran at 1.2 cores and refused 4,133 queries, while their benchmark showed 0.6 cores. One process could not hold
400,000 cameras, a changed line took 20 s to reach an edge there, and a lost disk took hours. [count-storage.md](count-storage.md) says why no other
database replaced ours. Unless stated, figures are single runs on three shared AMD EPYC cores, at load averages of 20 to 90.

## The limit

40,000 cameras give about 60,000 records a second, 1.8 MB. Decompressing, copying, checksumming and sorting that once takes under 0.1 cores. A call
between two Python processes takes about 0.3 ms on each side. A closed hour has 35 MB, which a disk copies in 0.1 s; verifying zlib's checksums takes
1.25 to 1.5 s of one core.

## Where the time went

We first made the benchmark's cameras change their session every minute, since we blamed the claims. That guess was mostly wrong for a short run.
With 24,000 crossings/s the released design took 0.71 cores, and p99 was 3.1 s.

| Cause | Before | Change | After |
| --- | --- | --- | --- |
| One search of the cameras a second built every camera's attributes | 0.25 cores, in stalls of 0.23 s | Compare only the attributes that a word can match | 0.02 cores |
| Claims. Each new session scanned its camera's earlier ones, which stayed in memory for two days. | 0.03 cores in the first minutes; 115 million claims after two days | Twelve slots per camera, and compressed rows on disk that only a late report reads | 0.02 cores at 7,000 crossings/s. Memory is bounded; the disk still has about 15 bytes per session with a crossing, by estimate. |
| The pass over all alerts | 0.07 cores; 0.24 for 50,000 cameras that were never seen | Skip cameras whose state cannot have changed | 0.025 cores |
| A new session saved its camera's row at once | 22 MB/s in all | Save routine changes in the order of the names | 9 MB/s in all at 7,000 crossings/s, where the release had 12 without session changes |
| 128 simultaneous queries, as a simulation sends. Each read its shard's pending records. | Refusals, which the old benchmark never caused | Waiting queries share one snapshot | None of 896 refused, with p99 at 1.9 s, on idle cores |
| Each camera that an edge receives reports the end of six flags, and each end decoded the camera | A stall of 1.4 s, 30 s after the edges' start | Decode once, and only for cameras with an alert | p99 of 1.8 to 2.0 s |

Together: 0.37 cores at 7,000 crossings/s. The release had 0.49 to 0.62 there, without session changes. **That did not fix the full fleet.** Its next
run, with all of these but the skipping of flagged cameras, still had 1.15 cores per service and 2,137 refusals. Its hosts are slower, it has 24,400
crossings/s, and it watches 128 cameras, which the benchmark does not. We have no profile of it. A large scenario now gets four partitions.

## Partitions

| Option | Verdict |
| --- | --- |
| One port, with a front process that splits reports among workers | The front decompresses everything, about 0.3 cores at 400,000 by estimate, and moving a worker to another host needs a second mechanism. Not built. |
| A fixed 16 or 256 partitions in every deployment | Each partition polls each edge, so the smallest deployment would pay for all. Not built. |
| A log per partition on each edge | One `fsync` each, and a split would need the old log drained first. Not built. |
| **One service is one process with one partition, and the edge selects its part of each report** | Chosen |

A part keeps its report's run and number, and one empty stream for each hour that only other cameras have. Coverage is therefore equal in all
partitions, and any service whose partition contains another's is its peer. A move, a split and a lost disk are then one case, which already had
tests. Clients and edges use only the outermost partitions, so removing the old service is the switch. The first reports that a part has stored and its
predecessor has not published become transfers.

Joining partitions would need a copy from several peers at once, and is refused.

## Lines

A service read all setups after any change, and an edge compared 256 buckets of the whole fleet. Now each change key holds its last changes, and an
edge states a checksum per camera.

- Sending an edge only its own cameras loses something: a camera that is new to an edge is not counted while no service answers. So fleets of up to
  50,000 still copy all, as every size that worked before did.
- The first version stated 40,000 checksums in one report. 24 edges then cost a starting service 5 s, timed out and repeated. The limit is 5,000.
- With 64 keys shared by all partitions, an import of 400,000 had not ended when the run was stopped after 500 s, set-up included. Every service read all
  accounts, and all setups whenever any partition overran the history. With keys per partition, used in turn, and filtered accounts, it takes 79 s.

## Lost disks and backups

Copying closed hours unchanged was not enough: an empty service also read 24 hours of reports from the edges, oldest first, at eight times real time.
It now starts from one snapshot of a peer, with the runs' numbers and claims, so later reports add exactly. A first version gave a snapshot to any empty
database, and lost MQTT events that an edge had granted to that disk before its rollback. It also lacked the relay, and the last hour of an absent
edge.

| 40,000 cameras | One verifying thread | Two |
| --- | --- | --- |
| Snapshot, per hour | 1.9 and 2.3 s | 1.8 s |
| Older hours, each | 2.7 s | 2.4 and 2.6 s; 2.0 on idle cores |
| Backup of 24 hours with a base | 63 s | 58 s |

A checksum of the compressed row would remove three quarters of the source's time, but needs a new format. The snapshot is atomic, so the service
refuses for its 41 s, and only older hours come newest first. Answering earlier would leave hours that the edges still have to a single peer.

## 400,000 cameras: what stands in the way

One run on 32 idle cores, with 240 edges and eight partitions, stored 4,077,825 crossings without an error. It took 8.4 cores, and a crossing took
4.3 s at the median and 10.9 s at p99, against 2. **The goal is missed.**

- The machine was saturated: the synthetic edges took 17.8 cores, and the store and the accountant 0.85 each. The 45 s began 23 s after the services'
  start, while they still read the accounts and the log of lines. The second is now paced, and was not measured again.
- Each service calls each edge. It was 9 calls a second per pair, and is about 4 since an edge says when its next report is due: 1,000 per service.
- A report costs about 0.7 ms whatever its size, which is 0.17 cores for 240 edges.

The next step is one call per edge and host, which carries reports and liveness for all of that host's partitions, and one pass of NumPy per commit in
place of one per report. Then measure with the edges on other machines.

## Fewer calls per pair, and one pass per commit

A fleet of 160 edges and 32 services has 5,120 pairs. By the code's intervals, each pair made 7 to 9 calls a second: 2 to 4 polls, 4 liveness reports while any camera was watched, and a health check. The least is one call per report.

| Option | Verdict |
| --- | --- |
| One call per edge and feed host, through a relay | The relay must wait for its partitions, a slow one delays the others, and its death needs a second path. It would save each edge about 0.04 cores more, by the profile below. Not built. |
| Liveness within the poll | One call per pair, but a backlog would delay the cameras' states. Not built. |
| **Remove the calls that carry nothing** | About 2.6 calls a second. Chosen. |

- An edge announces an optional report at each half second, so every second poll was empty. With over 16 edges, the edge now holds that poll until its next report.
- A query polled every edge, so that no count falls after a change of replica. Polling the peers proves the same. So with over 16 edges, all on schedule, a query asks only its peers.
- A peer that had stored one report first made the service poll all edges. It now polls that report's edge first.
- A watch made every edge's liveness urgent. Now only frames, or a new watch, do.
- An edge that supplies its reports gets a health check only every `edges / 40` seconds. Its problems therefore show up to 4 s later at 160 edges.
- A commit joins its reports, so claims, records, moves and flags take one pass.

These were not measured apart. With 25,000 cameras and 160 edges on three saturated cores, a service went from 0.63 to 0.54 cores, which was less than we expected. An edge with 4,000 cameras and 16 services spends 0.024 cores of interpreter time on them, and 0.07 on building its reports.

400,000 cameras, 240 edges and eight partitions, alternating on one machine of 32 cores, three runs each. The new commit also has that day's other changes, among them cheaper passes over the alerts. Every count was right.

| | Before (7993e28a's parent) | After (34ff307f) |
| --- | --- | --- |
| Cores of the services | 8.7, 8.4, 8.5 | 7.5, 7.3, 7.3 |
| Published crossings/s, of 70,000 | 62,700 to 64,300: falling behind | 78,200 to 78,400: catching up |
| A crossing, at the median | 6.5, 4.2, 4.6 s | 3.1, 3.0, 3.0 s |
| At p99 | 11.6, 7.9, 8.5 s | 7.4, 6.8, 7.1 s |
| Queries, at p99 | 2.4 to 2.8 s | 0.7 to 0.8 s |
| The slowest of five changed lines | 3.1, 3.0, 2.6 s | 2.0, 3.1, 2.6 s |

**Both goals of 2 s are still missed.** The runs were too short: their 20 s began 16 s after the services' start, and the rate shows that they were reading its backlog. So the steady delay is unknown. The synthetic edges again took 17.6 cores, at a load average of 33 to 38. The next measurement should wait until the backlog is gone, with the edges on other machines.

A service's profile is now flat. At 40,000 cameras and 24,400 crossings/s it takes 0.43 cores. Of its interpreter time, 22% stores reports, 16% applies liveness, 9% decodes messages and 9% answers queries. The two largest lines are lookups in tables of all cameras, so arrays indexed by a camera's number would be the next step. The full fleet's services cost more, and 12% of their samples at 400,000 cameras were the simulator's canary scan.

## A faster rebuild, which answers meanwhile

We had thought that a checksum of the compressed row needed a new format. It does not: zlib ignores bytes after its stream, so a row now ends with a CRC-32, and a row without one is verified as before.

A snapshot now sends closed hours newest first, each followed by its coverage. A query is answered once every peer confirms that it has no more of those hours, and has no backlog. Putting only two hours into the snapshot would also answer for the present sooner. We did not, because the loss of the peer would then lose hours that the edges still have.

| 40,000 cameras, single runs on three shared cores | Before, without load | The CRC, at 7,000 crossings/s | And answers meanwhile |
| --- | --- | --- | --- |
| The snapshot, per hour | 1.8 s | 1.2 s | 1.2 s |
| The first answer | 41 s | 28 s | 8.3 s |
| Backup of 24 hours, without load | 58 s | 18 s | 17 s |

Hours older than the snapshot took 1.3 s each under that load, or 2.4 s with the start spread over eight. The open hour is still refused until the snapshot ends, and the peer answers for it. A host of several partitions was not measured.

## One late edge

The runs of 120,000 and 400,000 cameras had 26 and 49 refused queries. A query relied on the regular polls only while every edge was on schedule. Of 80 edges, nine were starved, so by our reading nearly every query polled all edges, and waited up to 6.5 s for the slowest. A test with one held poll reproduces the refusal. We have no profile of those runs that would confirm it as their cause.

A query now polls only the late edges, for 0.5 s, and then needs only its peers. The first version let an answer fall after a peer's restart with an empty disk ([1410](review-of-0.4.md)).

| Further change | Gain by itself |
| --- | --- |
| A search passes over the table in its own order, instead of a lookup for each name | 9 ms instead of 37 for 50,000 cameras, with a cold cache |
| A service reads a single change of lines at once | 0.25 s on average, by the interval; not measured apart |

At 50,000 cameras and 240 edges, a service's interpreter time was 14% calls to edges, 13% storing reports, 10% applying liveness, 7% searches, 7% maintenance and 6% decoding. The benchmark sends all cameras' liveness in the same second, while real sessions keep their own phases. We left that harder load as it is.

One run of 100,000 cameras with 48 edges, two partitions and 17,500 crossings/s, after `--warm-up 25`, on a Xeon at a load average of 94: the services took 0.76 cores, a crossing 1.22 s at the median and 1.86 s at p99, and the slowest changed line 0.61 s. Every count was right.

**Three runs of 400,000 on the quiet machine gave no figure.** Each was stopped after the 170 s that we had allowed, and the output that we kept has only the edges' closed connections. A fourth, at a load average of about 120, failed in its set-up: the import of all lines checks the cameras' accounts without a retry, and one read of the store took over 3 s while eight services started. The quiet machine's set-up may have failed likewise, which would leave its edges waiting for lines; we had not kept its exit status. Three rebuilds there were stopped after 130 s. With the source, the target and the edges together on two cores, `feed_rebuild.py --hours 8 --age-hours 25` took 4.0 s per hour, and its set-up alone two minutes.

## The benchmarks

`python -m benchmarks.feed_cost` gives every camera two lines, a zone and a new session each minute, with uneven rates of crossings. It starts five queries a second, of which every tenth covers a month. Its edges are the real reporting code on synthetic workers, on the same machine. In every run, every camera's stored count equalled what its edge had found.

With `--burst-queries 128` at 40,000 cameras and 7,000 crossings/s, one run took 0.41 cores and refused none of 1,280 simultaneous queries; an event took 2.1 s at p99, and 2.9 s at most.

`python -m benchmarks.feed_rebuild` stores 40,000 cameras' last hours, and one camera's 90 days. Its backup of 24 new hours has 870 MB.
