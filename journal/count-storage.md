# Why counts stay in SQLite, with our own replication

## Problem

At 40,000 cameras the feed services fell behind, a fleet's month took an hour to query, and a lost disk took 7 to 11 hours to rebuild. The feed service has
4,800 lines of our own, so we asked whether an existing database should replace them.

**All figures in this file are those of prototypes** against commit 2e39289c, on shared machines, mostly from single runs. They were not measured
again. [count-partitions.md](count-partitions.md) has the product's figures.

## Options

| 40,000 cameras; † is extrapolated | SQLite, as released | PostgreSQL with Patroni | Hourly Parquet files and DuckDB |
| --- | --- | --- | --- |
| A district's month by hour | 140 s† | 2.7 s | 1.3 s |
| The fleet's month by hour | 65 minutes† | 8 s | 3.0 s |
| GB per day | 1.22 | 2.2 | 0.018, for hourly sums only |
| Cores to store 70,000 crossings/s | 2.2, on one thread | 1.04 | |

| Option | Why it lost |
| --- | --- |
| PostgreSQL with Patroni | It stores reports at half the CPU time, and was the serious candidate. But a failover paused writes for 21 s, against 2 s for current counts; two of our services have no failover, since each reads the edges itself. With one member lagging, one on an old disk and one down, it acknowledged a value of 100 and then read 1, in three of three runs; a returned count must never fall. It would have removed 3 of the README's 62 bug numbers. A deployment on one machine must need no installation, so SQLite would have stayed beside it. Its queries were slower than DuckDB's. |
| TimescaleDB, Citus, ClickHouse | Neither Debian nor conda-forge had them in a current version, so they were not measured. |
| NATS JetStream, in place of the edges' logs | Jepsen lost acknowledged writes in it. It was not measured. |
| DuckDB as the only store | It answered wrongly, without an error, after 263 of 500 bit flips in its Parquet files. Such files are also immutable, while counts change every second. It serves derived, checksummed files. |

## What the prototypes showed about our own store

- Most of the replication code is not about storage. It numbers the edges' reports, drops crossings that two sessions saw, and decides when an
  answer is complete. Any database would have needed it too.
- A rebuild took 12 to 18 s per stored hour, because it decoded and summed every row twice. Copying rows unchanged took 1.5 s.
- At 400,000 cameras, a limit of 64 MiB in place of 4 for a shard's pending records cut writes from 640 to 87 MB/s. Decoding and the cameras'
  states alone then took 0.78 cores, so no tuning lets one process do it.

## Decision

Keep the reports, the replicas that catch up, and SQLite. Divide the cameras among processes, copy closed hours as they are, and answer questions
across cameras from derived Parquet files. The cost is that we keep maintaining the replication, and bugs 211, 217 and 226 stay open.

## How replicas stay complete

An edge writes one numbered report every second, or sooner for a slow camera's crossing. Cameras' states travel apart from the reports, so no backlog delays them. The reports also record each move and each end of a flag, so that an outage of the services hides no alert.

While its disk fails or hangs, an edge serves its last 900 reports from memory. A full disk deletes only reports that a service has stored. A report that cannot be read for 10 minutes is skipped, and its time is missing until the edge can read it again, within its 24 hours.

A service that has peers also keeps its last reports, up to 24 hours or 256 MiB, and relays them to a peer that cannot get them from their edge. Older counts are copied as sums, which merge by their maximum.

At every start, a service reads what it lacks from the edges and its peers, which are the services that hold the same cameras. Until then, it answers only for time before its unread reports, and for the hours that it has copied. A query also waits for counts that another service may already have returned: up to 6.5 s for the edges' reports, and 3.5 s more for the other services'.

| Situation | What a client gets |
| --- | --- |
| A service fails, has not answered within 0.8 s, or finds damaged data | Another service's answer. The later pages of an export stay with their service until it fails. |
| No service is current within 3 s, as while all read a backlog | The most complete value of all services' answers, for each row |
| A service reaches neither an edge nor its peer | Its answer, completed by those of the services that the client reaches |
| Every service reads a backlog, and one of them is down or has just started | An answer if the query ends before the unread reports begin, from a service that lacks nothing of its hours that a reachable peer has. Otherwise a refusal. |

Services also share the cameras' states and alerts: after a start or a pause, and for each edge that reaches only one of them. For 7 s after a start, `dpsplit devices` waits for the edges before it lists a camera as `silent`. `dpsplit status` fails if a service has not read or heard a running edge for 10 s.

Each service lists the outages and alerts that it sees as incidents. A restart lasts from the last answer that a service got until the server's start. Once an incident has ended, the other services copy it unless they have recorded it themselves, or take its end if they were down then, and `dpsplit backup` includes it with the counts.
