# Count queries wait longer after the feed's fixes

`benchmarks.feed_cost` had shown slower queries of an hour since commit 7213ceb, in samples of about ten. It ran again with `--processes 2 --crossings-per-s 7000 --backlog-minutes 0 --duration 20`, with 90 such queries per run and timers in the service. There were five alternated runs of each commit, on three cores that the edges and other work shared, at a load average of 45 to 112.

| Median of each run | 7213ceb | daf34ac |
| --- | --- | --- |
| The whole query | 0.11 to 0.52 s | 0.25 to 0.48 s |
| Its wait for a poll of every edge | 0.09 to 0.50 s | 0.24 to 0.47 s |
| Its read of the database | 8 to 17 ms | 11 to 12 ms |

The later commit was slower in four of five pairs, by 0.10 to 0.27 s, so the cost is probably real. Nearly all of it is the wait, which a single service ends after 0.5 s; the checksums are not the cause. The service's CPU time and the duration of its commits showed no clear difference, so the edges' answers are the suspect. Edges now save grants in a poll, and their context with every report. Reading found no plain mistake, and the edges were not profiled. No run had a wrong count.
