# Hourly sums in Parquet

## The problem

A month of 40,000 cameras took an estimated 65 minutes, and a district's month 140 s, because every query decompressed every minute. The aims were 1.5 s for a camera's year, 3 s for a district's month and 8 s for the fleet's, through the command.

Earlier trials had compared engines. PostgreSQL took 2.7 and 8 s for the two months, and 2.2 GB a day. DuckDB on Parquet took 1.3 and 3.0 s, but answered wrongly in silence after 263 of 500 bit flips. Those trials summed three columns of 15 series, by class only, and had no open hour.

Unless stated, figures here are processor seconds on a shared Xeon under heavy load from other work. Repeats differed by up to 40%.

## The limit

A month has 40,000 × 720 × 22 = 634 million values for lines, zones and their time. At 1 ns each that is 0.6 core-seconds, and its 2.1 GB of files take another 0.5 to hash. An open hour has up to 15 million records, for 0.2 s. A district needs an eighth of all that.

## The rows

| Layout | Fleet's month, core-seconds | Writing a day | MB a day |
| --- | --- | --- | --- |
| A row per camera, series and hour; 15 series, no grouping | 21 | 15 s | 31 |
| The same, joined to groups | 30 | | |
| The same with integer keys, no grouping | 13 | | |
| 27 series, with tracks, movements and visits; joined to groups and periods, without listing the cameras | 117 | 103 s | 52 |
| The same, sorted by kind first | 68 | | 66 |
| **A row per camera, series and day, with 24 columns, and time once per camera**; everything included | **14 to 23** | 16 s | 69 |

The first layout was built and landed, since it is what a planner expects. It repeated a camera's names and its four measures of time 27 times per hour. Counting a group's distinct cameras cost another 12 to 21 s. The wide row matches names once per day, and a planner needs one `UNPIVOT`. That first layout is in the history of `feed/hourly/`, and was not kept as an experiment.

Tuning the wide layout changed little:

| Change | Fleet's month | Camera's year |
| --- | --- | --- |
| 64-bit columns | 22.8 | 5.1 |
| **32-bit columns** | 18.4 | 3.0 |
| Row groups of 4,096 or 16,384, not 8,192 | 17.8, 17.3 | 3.2, 3.8 |
| LZ4, for 10% more disk | 15.7 | 2.5 |
| No compression | 19.4 | 2.6 |

Sorting by camera alone halves a camera's year, and nearly doubles the fleet's scans. Wrong guesses: that `IN [list]` kept DuckDB from skipping row groups, and that its cache of footers would help. Neither change was measurable.

## The open hour

It costs as much as the other 720 together. Summing cameras in batches of 400 rather than 1,000 keeps their records in the cache, and gained about 20%.

The benchmark first stored that hour compressed, which took 13 s. In its real form, a row per camera and minute, it took 32. A shorter path for small checksums gave 27. Reading rows directly, where no other thread needs the interpreter lock, gave 22. Taking cameras in the order of their rows gave 19, and nothing by itself.

That much Python in the service would delay the edges' reports, so child processes do it. The first version gave each child some shards, files included. A district has few cameras but reads every file, so it got three processes whatever the machine. Now DuckDB's threads scan the files while the children sum the minutes.

## Staying right

- **A checksum in the name, verified by queries.** A camera's year would hash 25 GB with one file per day, so a day has 16 shards. A verification is trusted for 60 s while the file's change time stays. In the test, none of 60 bit flips changed an answer.
- **No notification of late reports.** Each hour in a file's footer has its number of reports, and a query compares that with the database in its own snapshot. So no crash can leave an outdated file in use. Equal counts are not enough, because a copy from a peer can change an hour without raising its count; the footer also has the database's change number.
- **Files are not only a cache.** Past the minutes' retention they are the only copy. So peers copy them, backups hold them, and `fleet publish` refuses to remove a service whose files have not been copied. One merge serves all of these: each hour comes from the source with the most reports.
- **A wrong guess:** that a damaged file matters only after its minutes have expired. A service that had lost its database but kept its files answered with missing time, although its peer had the sums. Any damaged file now makes the client ask the other replicas.
- **Means add exactly.** Each minute's occupancy is rounded to 1/1024 s, so the tests can require equal answers from files and minutes, not close ones.
- **A silent camera must count as missing.** A bus without lines had no row on a day without reports, so its route's missing time was too low.
- **Zones with half hours.** Quarter-hour columns would serve every zone, at four times the cost for all. A service instead divides its hours where its own zone's begin. Other such zones stay right while the minutes last, and are slow (bug 1160). Two further designs were weighed and not built. Dividing only the hours in which some zone's day begins concerns 13 of 24, which doubles every deployment's files and still serves only days. Learning the zone from queries would let one `--since 08:30` rewrite 90 days.

## The result

Wall seconds of `benchmarks/count_queries.py`, with every answer checked. The two cores ran once, and the eight three times, at low priority beside the whole test suite at a load of 32 to 43.

| Query | Aim | Two cores: command; API | Eight cores: command | Eight cores: API |
| --- | --- | --- | --- | --- |
| A camera's year | 1.5 | 2.8; 1.2 | 3.6, 1.9, 1.9 | 1.1, 0.8, 0.8 |
| A district's month | 3 | 8.7; 8.9 | 4.4, 4.3, 4.6 | 3.6, 2.9, 3.7 |
| The fleet's month | 8 | 20.4; 21.7 | 9.0, 11.5, 11.9 | 7.1, 9.9, 9.0 |
| The same without the open hour | | 13.8; 8.8 | 7.8, 8.1, 9.3 | 5.4, 6.1, 6.2 |

Only the camera's year through the API met its aim in every run. The months are 30 and over 300 times faster than the earlier estimates. The same queries took 1.4 times the processor time on eight cores as on two. Each of eight children pays for its own start, and the machine was contended; these two causes were not separated.

Deriving one hour from its uncompressed minutes takes 49 s. Taking the cameras in the order of their rows did not help there, and was removed again.

### On a quiet machine

The same benchmark at c6966f36, three runs on eight cores of a 32-core AMD EPYC virtual machine. Only `benchmarks.camera_latency` ran beside it, on eight other cores. The processor differs too, so the gain is not that of the lower load alone.

| Query | Aim | Command | API | The service's CPU |
| --- | --- | --- | --- | --- |
| A camera's year | 1.5 | **1.55**, 1.33, 1.31 | 0.59, 0.62, 0.56 | 2.9 to 3.8 |
| A district's month | 3 | **3.59, 3.43, 3.18** | 2.63, 2.67, 2.42 | 15.6 to 18.0 |
| The fleet's month | 8 | 5.24, 5.56, 6.05 | 4.96, 5.27, 5.31 | 31.7 to 36.8 |
| The same without the open hour | | 4.02, 3.99, 4.43 | 3.39, 3.84, 3.33 | 18.9 to 21.1 |
| The fleet's month, by district and day | | 6.32, 6.11, 6.37 | 5.67, 5.46, 5.21 | 35.7 to 37.5 |

Bold times miss their aim. The API met all three aims in every run. The command missed a district's month in every run, and a camera's year in the first, which was the service's first query of counts. For both, its median was 0.7 to 0.8 s above the API's. Deriving an hour took 27.7 s, and the service ended with 893 MB resident.

### A second attempt at the district's month

Of 17 core-seconds, the scan of sums took 9, that of extremes 2.7, that of the cameras' series 1.9, the open hour 2.2, and the plan 0.3, which is serial. In an isolated scan of 5.5 s, the footers took 0.5, the join 0.6, and decoding the 24 columns nearly all the rest.

| Encoding of six days | Scan, s | MB a day |
| --- | --- | --- |
| Zstandard | 1.39, 1.48 | 69 |
| **LZ4** | 1.07, 1.08 | 77 |
| LZ4, Parquet version 1 | 1.11, 1.00 | 83 |
| Plain values, LZ4 | 1.16, 1.17 | 96 |
| Plain values, Zstandard | 1.57, 1.54 | 51 |

With LZ4, and with a day's shards planned once (0.31 to 0.16 s), the service took 12.5 to 16.6 core-seconds in place of 16.2 to 21.4. A later series took 14.7 to 16.4. The command took 6.3 to 7.6 s, on three shared cores, and not in alternation. Its earlier 8.0 to 10.7 s may include an import of Numba by every command, which we found and removed afterwards. **Neither aim was measured again on the quiet eight cores.** A camera's year took 2.8 to 3.4 s on the three. A filter through a cast to an `ENUM` of the selected cameras did not end within ten minutes.

### LZ4 on the quiet machine

At e2cce6fa, three runs on eight cores of a 32-core AMD EPYC machine, with `feed_rebuild.py` on twelve others. Each run started a new service, so each command was the first query of its files, which it had to verify. The earlier series had that only in its first run. A command also no longer collects garbage at its exit, which took 0.15 s of the 1.0 s of its imports on a busy Xeon.

| Query | Aim | Command | API, after that command |
| --- | --- | --- | --- |
| A camera's year | 1.5 | 1.48, **1.60, 1.84** | 0.46, 0.49, 0.54 |
| A district's month | 3 | **3.25, 3.32, 3.48** | 2.23, 2.23, 2.27 |
| The fleet's month | 8 | 5.46, 6.05, 5.07 | 5.16, 4.80, 4.50 |

**The command still misses a district's month.** We had expected LZ4 to bring it below 3 s. The service took 15.7 to 16.3 core-seconds for the command, and 13.7 to 14.2 for the API.

## What stands in the way

- **DuckDB decodes about 4.5 ns per value, selected or not.** The main scan took 5.2 core-seconds for the fleet and 4.9 for a seventh of it, and 3 to 8 in all 15 combinations of order, encoding and row group. A district's cameras are in every row group. So a district costs about as much as the fleet, some 100 times its limit, and only more cores shorten it.
- The next step is either sums per district beside each file, which must be written again when labels change, or one packed value per camera and day, which would be read only for selected cameras. The second should be about ten times faster, but no Parquet reader could interpret it. Neither was built.
- The open hour needs a compiled pass, or a version per minute so that most of it can be in a file too.
- A command takes 0.7 to 1.1 s to start here, which is over half of the aim for a camera's year.

## Background work

Besides the files that queries read, a service verifies one further file every 5 s. At 28 s of one core per hour, deriving 90 days of 40,000 cameras takes about 17 hours after an upgrade, during which the older hours are read from their minutes.
