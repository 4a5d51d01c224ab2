# Giving a bus's counts a place

## The problem

A bus's camera counts cyclists by the minute, and nothing said where. Every operator has positions from its vehicle location system, as a CSV export. Ignition also ends each camera every night, and each such end raised a `silent` alert.

## Where the positions live

| Option | Verdict |
| --- | --- |
| The device sends its position | It needs a receiver on each board, and adds a channel that the privacy argument does not cover. Not built. |
| Positions in the feed services | They would need replication, partition moves, backups and retention, for data of which the operator keeps the original. A vehicle's cameras also hash to different partitions. Not built. |
| A CSV file as an option of each query | A month has 3 GB, and takes a minute to parse. The page and the API could not use it. |
| **An import on the monitor's machine, and a join in the client** | Chosen. No server learns a position. |

A day is one uncompressed NumPy archive. Parquet would be a third of the size, but DuckDB answers wrongly after a bit flip ([hourly-sums.md](hourly-sums.md)), and a ZIP file has a CRC-32.

## Backups

We had assumed that the operator keeps the original files. A location system keeps a few weeks, and positions cannot be recomputed, so `dpsplit backup` now holds the days of its own machine. With `--base`, it leaves out a day whose SHA-256 digest is unchanged.

| A restore | Verdict |
| --- | --- |
| Replaces each day | It would undo later imports. |
| Fills only missing days | A machine that imported an hour after losing its disk would lose the rest of that day. |
| **Merges, and a stored position wins** | Chosen. Positions that were deleted after the backup return. |

Positions on another machine than the operator's are in no backup.

## What a minute can say

The stored counts have no time within their minute, in which a bus drives 330 m at 20 km/h. The minute is divided among its cells by time, in six steps. The sums are integers in sixths, so the cells and the unplaced row add up exactly. Giving the whole minute to its middle cell would keep counts whole, but leaves cells without any time along a fast road. It was not built.

`benchmarks/position_cost.py` knows each sighting's true position. Its streets have stretches of 300 m with ten times the rate, which is a hard case for blur. The table has the part of the placed count that would have to move to another cell.

| Cell | 100 m | 250 m | 500 m | 1,000 m |
| --- | --- | --- | --- | --- |
| 1,000 buses, 30 days | 16.8% | 11.8% | 5.9% | 1.9% |
| 100 buses, 10 days | 17.8% | 12.2% | 6.4% | 2.0% |

Thirty times the data hardly helps, so the error is blur and not chance. The default is 500 m. Only counts in shorter steps would do better, at several times the disk for every camera. 2% of the time had no fixes by construction, and 2.1% was reported as unplaced.

## Reading files

- DuckDB's cast to `TIMESTAMP` ignores both `+01:00` and `PM` in silence, and reads `01-02-27` as the year 1. Its cast to `TIMESTAMPTZ` refuses ` +0100`. So SQL only cuts off the seconds, and Python parses the distinct minutes, of which a month has 43,200.
- A wrong time zone would put every count in a wrong cell, and nothing could show it. So a time without an offset is an error without `--time-zone`. The hour that autumn repeats is skipped and counted.
- A spreadsheet that saves a file again drops the seconds. That shows as distant positions in one second, and is refused above 5% of the rows.
- Of 75 generated variants of a sample, 56 read like the original, and 4 more differed by one row that was reported as skipped. 13 were refused with their cause, such as an ambiguous date. DuckDB's strict mode refuses two ordinary forms: mixed line ends, and a line of spaces. Its lenient mode reads both, but after an unclosed quote it drops all later rows in silence. So a refused file is read once more from a copy with plain line ends.
- A review with 73 variants of another sample, with local times, found no silent misreading and only those two refusals.

## Time

The existing sums have seven measures of 8 bytes per value, which would be 7 GB for this month, so a new method returns four measures in 8 bytes together. A child process of the service reads each day, and four days are in flight.

One run on three shared cores, with 67 million positions:

| Step | Seconds |
| --- | --- |
| Import of 3.1 GB | 62 |
| A month, by the command, for the four sizes | 41 to 55 |
| A month, and a day, by the API | 45; 4.3 |
| A week, on the page | 9.4 |

The service takes 75 to 84 core-seconds of a month, which is 140 microseconds per stored camera-hour. Decompressing those rows alone would take about 10 s, by estimate. The rest is the general query code, which builds every measure. This is no critical path, so it stays. A cache of each closed day's cells would be the next step, and would need the invalidation that the hourly sums have.

## Parked cameras

| Option | Verdict |
| --- | --- |
| Positions say that the bus is in its depot | They arrive a day later, and only on the monitor's machine. |
| The camera announces its end | Ignition is a power loss, so it cannot. |
| **A weekly schedule in the label `parked`** | Labels already reach every feed service, also in an outage of the store. |

The schedule names its time zone, since replicas in different zones must agree. A camera that died at noon loses its alert during the night, and gets it again in the morning. Keeping it would also keep the alert of each bus that returned ten minutes early.

## Cyclists seen

The six cyclists of our real clips were counted as 6.25 on average, and 157 s of crowds gave 1.1 false ones ([accuracy](../docs/accuracy.md#tracks-movements-and-visits)). Only 7 s are from a vehicle. That is too little to state an error for buses.
