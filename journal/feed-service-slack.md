# Slack for the feed service

## The problem

The service took a whole core at 7,000 crossings/s, and a backlog kept growing. Each crossing cost an SQLite statement for its claim and an upsert of its row, and every one of those released and took the interpreter lock. The goal is three times the load with queries under 1 s at p99, and an hour's backlog drained in 10 minutes. The drain is the harder part: 76 million crossings beside the live load need 147,000 per second, which leaves under 7 microseconds each for everything.

All figures are from `benchmarks/feed_cost.py` or from its store path alone, on a shared machine whose load average was between 16 and 215. CPU times are inflated by that too, so only large differences mean anything.

## What was tried, in order

| Change | Figure | Kept |
| --- | --- | --- |
| Commits append arrays of records; rows exist per camera and minute, then per camera and hour | With the next row: no crossing costs a statement | Yes |
| Reports as lists of msgspec structs, one per stream, and claims in a dictionary | 5.3 µs per crossing to store, 24.5 bytes. The estimate had been 2 to 3 µs; chasing pointers through 40,000 cameras misses the cache. | No |
| Reports as columns, and claims in arrays with a loop only for new or overlapping sessions | 2.1 to 2.3 µs, 20.5 bytes | Yes |
| MQTT events through a cache of the fleet's cameras | 2.1 µs alone, and two thirds of the event loop's samples during a drain | In the child |
| MQTT events by decoding a camera per crossing into tuples | 3.3 µs, so worse | No |
| MQTT events by decoding a report's cameras together | 1.6 µs; the drain ran at 126,000 per second, too slow | No |
| MQTT events encoded in a child process | The drain ran at 165,000 per second (at a lower machine load than the previous row), and took 527 s | Yes |
| Reading 1 MB per call during a backlog instead of 256 kB | 10 minutes of backlog in 123 s instead of 153 s, in runs with different numbers of edge processes. The guess that the drain waited for the edges was wrong: it was bound by CPU. | Yes |
| Health records join the next commit; counts of states are kept instead of recounted | About 27 fewer commits per second. Not measured alone. | Yes |
| A query's rows arrive as one text | No change in a single thread (0.24 to 0.27 s per page). It spares a lock handover per row under load, which was not measured alone. | Yes |
| A query triggers the poll that it waits for | The median of short queries was 0.16 to 0.53 s, against 0.38 to 0.53 s before. It reaches the limit of 0.5 s whenever one of the benchmark's edge processes is starved. | Yes |

Summing crossings per second gains little by itself: a report has 0.94 streams per crossing at this load, so nearly every sum is 1. The gain comes from the columns.

The first full run declared its start finished while the backlog was still there, because one read of a starved edge timed out. An edge that is known to hold more now gets 15 s.

## Old against new

Three alternating runs of 40 s at 21,000 crossings/s. The earlier service got the same synthetic workers through its own reporting code, with its summaries every 5 s.

| | Release 0.2 | This design |
| --- | --- | --- |
| Crossings published per second | 16,662; 15,043; 16,565 | 21,226; 21,851; 21,022 |
| Their delay at p99 | 22, 35 and 30 s, and growing | 1.8, 4.4 and 3.8 s |
| Cores | 1.12; 0.99; 1.01 | 0.72; 0.64; 0.62 |
| All queries at p99 | 3.7, 3.3 and 3.9 s | 0.95, 1.17 and 0.80 s |
| A day of counts at the median | 0.01 to 0.02 s | 0.19 to 0.53 s |
| A month of counts at p99 | 0.60 to 0.70 s | 1.07 to 1.61 s |
| Importing 40,000 layouts | 6 to 8 s | 13 to 15 s |
| Load average | 86; 215; 141 | 108; 201; 129 |

Queries of counts became slower, because each waits until it has everything that the edges hold. The earlier ones were fast and up to 35 s behind. The goal of 1 s at p99 was met in two runs of three; the slowest queries are those of a month, which decode 690,000 records. Storing hourly sums beside the minutes would remove that, and was not built.

## Commands

`counts --csv` for 1.8 million rows takes 13 s; release 0.2 recorded 45 s on two busy cores, and was not run again. A page of cameras is summed in one pass instead of one camera at a time, the next page is fetched while one is formatted, and repeated cells are formatted once. These three were not measured apart.

Layouts in the store first took 26 to 36 s to import, as 2,500 transactions in sequence that all wrote one key. Eight concurrent transactions and 64 keys made that 12 to 18 s. The first backup with counts did not finish in 150 s, because it read 80 pages of every hour, however few cameras that hour had. It now pages by the hour's own cameras, and takes 15 s.
