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
