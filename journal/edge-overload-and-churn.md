# An overloaded worker, and moves without a cause

[The edges' cases](edge-cases.md#the-table-of-cases) left a collapse under overload and too many sessions unexplained.

## The collapse

`benchmarks/edge_overload.py` reproduces it without the simulator: one worker runs for 1.5 ms of every 10, and its devices back off. Counters in the worker showed the cause, at about 2.5 times its capacity of 8,000 frames/s.

| Per second | Passes | Queue | Chunk | Received | Run |
| --- | --- | --- | --- | --- | --- |
| Collapsed | 110 | 5,000 | 28 | 7,700 | 2,900 |
| At 1.6 times | 150 | 90 | 50 | 8,500 | 7,000 |

We had suspected only the fourth of five causes.

| Cause | Change | Its own gain |
| --- | --- | --- |
| Late refusals were limited to a quarter of a chunk per pass, so the queue of the onset never drained, and every pass scanned it four times. | A saturated worker refuses a sixteenth of its queue per pass. | The queue fell to 100, on-time frames rose from 2,700 to 4,000 a second, and late ones fell from 17% to 6% (one run each, on a busy machine). |
| Time without the CPU halved the chunk, which raised the fixed costs. | Only CPU time sets the chunk. | Not measured alone |
| A refusal costs about 40% of an answer, and the backoff needed one in six releases refused. | A refusal halves the rate instead of taking 30%, and the rate returns with the cube of the time instead of the square, in the same 1.25 s. | In a queue model, at 1.6 times the capacity: 95% of it on time instead of 92%. At 2.5 times, 88% instead of 81%. Halving alone gives 94.6 and 87%. |
| A release that expired in the queue was refused as `DEADLINE`, which starts no backoff. | It is refused as `OVERLOADED`. | Not measured alone |
| The worker allowed 2 ms for a pass that took 10, so answers and refusals were late. | When saturated, it allows for two passes at its measured speed. | At 16,000 frames/s, 3.5% were late before, and 0.03 and 0.001% after. The machine had also become quieter. |

An admitted share in each reply would need almost no refusals. It needs a byte in every reply, and P5 would have to accept a skipped frame without a refusal, so we did not build it.

### Results

A 32-core EPYC machine ran `overload` and `hot_district` side by side, three times for afb90814 and 039771cd in turn. The second has the first three changes. A worker with 15% of a core carried only about 4,000 frames/s there, so these are overloads of about four times, and not the 1.6 and 3 of the scenarios' comments.

| | Before | After |
| --- | --- | --- |
| `overload`: on-time frames/s of two edges | 881; 736; 1,159 | 4,346; 4,523; 6,615 |
| Neither a timely answer nor a refusal | 23, 16, 16% | 6.4, 5.4, 5.6% |
| `hot_district`: frames/s that the edge kept | 1,200; 550; 4,300 | 2,000; 3,500; 3,100 |

With all changes, at b2b11a56, only a shared Xeon was available. Its speed varied by about 40% between runs: the worker served at most 13,900 frames/s in a second, but in one run only 8,400 of 14,000.

| 20,000 frames/s offered to one worker | On time, frames/s | Neither a timely answer nor a refusal |
| --- | --- | --- |
| Before, two runs in turn with the last two below | 10,082; 3,424 | 0.4; 11.7% |
| After, five runs | 12,986; 12,728; 12,323; 11,217; 12,553 | At most 0.06% |
| After, three more | 5,694; 6,865; 7,565 | 5.7; 4.0; 2.8% |

We take the last three for a slower machine, and so for a larger overload, but did not record the worker in them. **So 90% of the capacity and 1% of late releases are met in some runs, and not shown in general.** A refusal's cost sets the limit: at a fifth of the frames, which is the backoff's floor, an overload of five times leaves nothing to spare.

### A hot edge

| Step | On time by second, of 900 cameras on three edges | What we saw |
| --- | --- | --- |
| Idle time left out of the measured capacity | 59, 47, 66, 66, 98%; 59, 38, 61, 87, 99.8% | A pass of 7 ms on 6% of a core counted as a stall, and eight stalls empty a worker. The machine was saturated. |
| Only the time that a twentieth of a core does not explain is a stall | 85, 70, 84, 87, 82%; 93, 81, 98, 100%; 53, 65, 89, 99.2% | In the first run, the stronger backoff kept refusals below the 10% that a measurement needed, so a high one stood. |
| A measurement needs 3%, and can lower the last one by a fifth | 78, 85, 98, 100%; 65, 42, 78, 98.8%; 63, 65, 91, 99.9% | The district had 1.3, 3.4 and 2.2 times the measured capacity, and the edge kept 61 to 68% of that. |

The three seconds are 0.5 to saturate, 0.8 to confirm that other edges have room, 0.7 to move, and up to 1.25 for the backoff of those that stay, which overlaps the move.

## Why cameras moved

Each session now states its reason, and each edge counts why it asks for a move. With those, and with sampled device logs of the full fleet:

| Cause | Evidence | Change |
| --- | --- | --- |
| One lost datagram in each of two seconds started a trial. | Lateness was the logs' most frequent cause of a takeover: 2,679, against 621 for silence. | A second is late if over a tenth of it is. |
| A busy listener reset a first download, and the camera left, to return later. | 621 in the same logs, and 3% of 400,000 cameras | It leaves after 5 s of such failures. |
| Edges whose devices were all late shed to each other, since their means differ by many points. | Under a uniform delay, all of 0.23 to 0.56 sessions per camera and minute were requested by edges, but one. We had blamed devices' trials. | The median edge's mean counts 1.5 times, and no camera returns to a late edge. A run of 800 cameras then opened none. |
| After a stall, a mostly idle worker took what it had served for its capacity. | In a run of 120,000 cameras, workers at 6,000 frames/s asked for 550,000 moves, and one of them had carried 14,700 without any. The mechanism is from reading the code; that run logged no capacity. | Idle time does not count, a worker that carries its frames again has no excess, and a stall alone moves 0.2% instead of 5%. An unstable edge takes only an excess that lasts 4 s. Not yet run at that size. |
| Cameras returned to an edge in a crash loop. | In the model, 17 crashes cost a camera of its district 6.2 frames and 9.1 sessions. | The edge is unstable, with a doubling time: 1.6 frames and 3.3 sessions, other districts' standbys included. |

**We suspected the host's limit, and kept it.** It took one edge from 67,000 frames/s to 22,000. But those are 3,000 moves, of 48,000 sessions too many. A rule that stops when shedding does not help would keep a district on a host that is 2% late at any load, and the worst district is the figure that counts.

**Declined returns as a sign of a slow network** were built and removed. They cut the sessions for returns from 36 to 26 in 5 minutes, for 36 cameras. There is no storm to prevent, since a camera that declines keeps that session as its standby.

## L5

The two full runs did not record which device waited for 25 s. We found three ways to wait that long, and closed them without knowing which one it was. The next full run met L5, with 8.4 s. A run of 120,000 cameras on saturated edges had 47 s, most likely from handshakes that timed out in a row.

- The search with two attempts, which [probes](edge-search.md) replace.
- A lost trial made a device wait 5 s per hedge, up to a minute, even with no frame on time. Three such seconds now end the wait. A test fails without that.
- The last cameras left a slow network after ten late seconds. After seven, the model's district is on time from its eighth second instead of the tenth, and the host with a hidden queue falls to 0.59 of its capacity instead of 0.66. With real processes, 600 cameras were all on time from the ninth second; it had been the twelfth.

## The control process

With 1,600 cameras at 15 frames/s on a shared Xeon, an edge took 25.5 microseconds per frame. Counts were about 40% of its control process, HTTP about 18%, and the plan of moves 5%.

| Change | Gain |
| --- | --- |
| A plan visits only the sessions that move. | The plan was 8 to 10% of a control process with 6,700 cameras. Not measured again. |
| The clock's skew is not computed for each answer of a feed service. | It was 2% there. Not measured again. |
| A report's rows are built by column. | From 14.2, 16.9 and 17.7 microseconds per camera and second to 13.4, 13.1 and 14.4, side by side, with identical reports |

**Rows of arrays from the worker to the report were not built.** That path costs about 1 microsecond per frame at 15 frames/s on this machine, and its profile is flat. Removing all of it would not close the gap from 39 to 30. Of the 39, 30 are in the workers, which take 11 to 19 on an idle host. The next full run took 49, with more time withheld by the hypervisor, with replays, and before the fixes for moves after stalls.
