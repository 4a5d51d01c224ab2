# An edge's control process: arrays in place of objects, and fewer calls

## Problem

At 400,000 cameras, an edge's control process took 0.57 cores for 5,000 cameras. It is one thread, so [an edge ended at about 7,000](large-runs.md#what-stands-in-the-way). We had taken all of that for work per camera. `benchmarks/edge_control.py` runs one real edge with 5,000 cameras and six workers, and stands in for 79 peers and 32 feed services.

| Share of 180 ms/s, on a loaded Xeon | Before | After, of 106 ms/s |
| --- | --- | --- |
| The workers' outputs: decoding, flags' ends, records | 54 ms | 24 ms |
| Building the report | 36 ms | 4 ms |
| Selecting each partition's part | 12 ms | 7 ms |
| Liveness calls | 11 ms | 14 ms |
| Serving polls and health checks, without that selection | 8 ms | 9 ms |
| Listings and the plan of moves | 9 ms | 6 ms |
| The event loop, and samples without a whole stack | 50 ms | 42 ms |

So half was per camera. A camera with a zone has a summary in every report, and each became about ten Python objects, all of them cold by the next second.

The report of the run of 120,000 cameras shows 0.10 cores per control process. That figure omits processes that ended, and every edge restarted 95 s before the end, so it is about 0.45.

## The limit

A second's report has about 550 kB to transpose and compress, which is 6 ms at zlib's 100 MB/s. About 70 calls need at least 50 microseconds each for TLS and system calls. With one `fsync`, that is about 12 ms/s. These are estimates.

## Changes

| Change | Gain by itself |
| --- | --- |
| Summaries travel as arrays. The flags' ends, the records and their merging are NumPy passes. | 90 ms/s to 28, in the two profiles above. The worker builds no object for a summary either. |
| A report is sorted by partition once, and each part is a slice. | 12 ms/s to 7 |
| The partitions are cached, the clocks' offsets are merged without a Python loop, the check for a later version copies no listing, and certificates are scanned only once one has expired. | 1 to 3 ms/s each |
| An idle liveness report waits for one more interval with each doubling of the partitions, up to 1 s instead of 0.75. | 90 calls/s to 80, with 16 partitions. A changed line can take 0.25 s longer. |
| A service checks the health of at most 16 edges a second instead of 40, and of at most 16 services. | 80 calls/s to 72 on an edge. A service of that fleet makes 32 such calls a second instead of 72. An edge's problem shows up to 5 s later at 80 edges, and its outage as soon as before. |

The old and the new builder gave the same reports, tails and flags' ends for 14,071 streams of random summaries, crossings and events. Only the order of the streams differs.

On 32 AMD EPYC cores, beside three simulations, in turn (`experiments/edge/run_starved_edges.sh`):

| ms/s | 04b1ce39 | e3424ea9 |
| --- | --- | --- |
| The control process | 195, 170, 203 | 105, 121, 147 |
| Six workers, at 10,000 frames/s | 440, 347, 406 | 318, 366, 477 |

The stand-ins of both columns have the lower rate of health checks. We did not measure a feed service.

## What stands in the way

The process is at ten times the limit, and its profile is flat. The cluster took about three times this benchmark's time, with its restarts, downloads, replays and slower hosts. In a simulated district of 1,200 cameras with 32 watched ones, the simulator's canary scan was 11% of the process.

| Not built | Estimate |
| --- | --- |
| Our own HTTP client in place of aiohttp's | 7% of an edge, and about as much of a service. It needs a second pool, with the revocation checks and the pacing. |
| Liveness only every 2 s, with a flag in the poll for a new watch or line | A quarter of the remaining calls |
| A poll served from memory, without the log's thread | 10 ms/s, but the first replica must store its grant of the publication, so only a fleet without a broker gains all of it. |
| Camera numbers from the worker, in place of three lookups of a name | 12 ms/s |
| Reporting zones every 5 s, like other cameras' time | Four fifths of the work per camera, in the feed too. An edge's death would lose 5 s of occupancy. |

**The goal of 30 microseconds per frame for an edge's processes is missed.** The last full fleet before these changes took 42.7, of which 8.4 in the control processes. A worker's periodic work for 5,400 sessions is 17 ms/s, or 2 microseconds per frame, so the rest is the head, the cipher and the kernel, on shared cores.
