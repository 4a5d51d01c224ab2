# An overloaded worker, and moves without a cause

[The edges' cases](edge-cases.md#the-table-of-cases) left a collapse under overload and too many sessions unexplained.

## The collapse

`benchmarks/edge_overload.py` reproduces it without the simulator: one worker runs for 1.5 ms of every 10, and its devices back off. Counters in the worker showed the cause, at about 2.5 times its capacity of 8,000 frames/s.

| Per second | Passes | Queue | Chunk | Received | Run |
| --- | --- | --- | --- | --- | --- |
| Collapsed | 110 | 5,000 | 28 | 7,700 | 2,900 |
| At 1.6 times | 150 | 90 | 50 | 8,500 | 7,000 |

We had suspected only the last of four causes.

| Cause | Change | Its own gain |
| --- | --- | --- |
| Late refusals were limited to a quarter of a chunk per pass, so the queue of the onset never drained, and every pass scanned it four times. | A saturated worker refuses a sixteenth of its queue per pass. | The queue fell to 100, on-time frames rose from 2,700 to 4,000 a second, and late ones fell from 17% to 6% (one run each, on a busy machine). |
| Time without the CPU halved the chunk, which raised the fixed costs. | Only CPU time sets the chunk. | Not measured alone |
| A refusal costs about 40% of an answer, and the backoff needed one in six releases refused. | A refusal halves the rate instead of taking 30%, and the rate returns with the cube of the time instead of the square, in the same 1.25 s. | In a queue model, at 1.6 times the capacity: 95% of it on time instead of 92%. At 2.5 times, 88% instead of 81%. Halving alone gives 94.6 and 87%. |
| A release that expired in the queue was refused as `DEADLINE`, which starts no backoff. | It is refused as `OVERLOADED`. | Not measured alone |

An admitted share in each reply would need almost no refusals. It needs a byte in every reply, and P5 would have to accept a skipped frame without a refusal, so we did not build it.



## Why cameras moved

Each session now states its reason, and each edge counts why it asks for a move. With those, and with sampled device logs of the full fleet:

| Cause | Evidence | Change |
| --- | --- | --- |
| One lost datagram in each of two seconds started a trial. | Lateness was the logs' most frequent cause of a takeover: 2,679, against 621 for silence. | A second is late if over a tenth of it is. |
| A busy listener reset a first download, and the camera left, to return later. | 621 in the same logs, and 3% of 400,000 cameras | It leaves after 5 s of such failures. |
| Edges whose devices were all late shed to each other, since their means differ by many points. | Under a uniform delay, all of 0.23 to 0.56 sessions per camera and minute were requested by edges, but one. We had blamed devices' trials. | The median edge's mean counts 1.5 times, and no camera returns to a late edge. |
| After a stall, a mostly idle worker took what it had served for its capacity. | Workers at 6,000 frames/s shed for `load` in a run of 120,000 cameras. The mechanism is from reading the code; that run logged no capacity. | Idle time does not count, and a stall alone moves 0.2% instead of 5%. |
| Cameras returned to an edge in a crash loop. | In the model, 17 crashes cost a camera of its district 6.2 frames and 9.1 sessions. | The edge is unstable, with a doubling time: 1.6 frames and 3.3 sessions, other districts' standbys included. |

**We suspected the host's limit, and kept it.** It took one edge from 67,000 frames/s to 22,000. But those are 3,000 moves, of 48,000 sessions too many. A rule that stops when shedding does not help would keep a district on a host that is 2% late at any load, and the worst district is the figure that counts.

**Declined returns as a sign of a slow network** were built and removed. They cut the sessions for returns from 36 to 26 in 5 minutes, for 36 cameras. There is no storm to prevent, since a camera that declines keeps that session as its standby.

## L5

The two full runs did not record which device waited for 25 s. We found three ways to wait that long, and closed them without knowing which one it was.

- The search with two attempts, which [probes](edge-search.md) replace.
- A lost trial made a device wait 5 s per hedge, up to a minute, even with no frame on time. Three such seconds now end the wait. A test fails without that.
- The last cameras left a slow network after ten late seconds. After seven, the model's district is on time from its eighth second instead of the tenth, and the host with a hidden queue falls to 0.59 of its capacity instead of 0.66.

## The control process

With 1,600 cameras at 15 frames/s on a shared Xeon, an edge took 25.5 microseconds per frame. Counts were about 40% of its control process, HTTP about 18%, and the plan of moves 5%.

| Change | Gain |
| --- | --- |
| A plan visits only the sessions that move. | The plan was 8 to 10% of a control process with 6,700 cameras. Not measured again. |
| The clock's skew is not computed for each answer of a feed service. | It was 2% there. Not measured again. |
| A report's rows are built by column. | From 14.2, 16.9 and 17.7 microseconds per camera and second to 13.4, 13.1 and 14.4, side by side, with identical reports |

**Rows of arrays from the worker to the report were not built.** That path costs about 1 microsecond per frame at 15 frames/s on this machine, and its profile is flat. Removing all of it would not close the gap from 39 to 30. Of the 39, 30 are in the workers, which take 11 to 19 on an idle host.
