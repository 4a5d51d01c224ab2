# Bug 1031: a mass stall lost its backlog, without a flag

## Problem

The head takes a camera's releases in order. After a stall, a camera's next timely release waited for half of its time, and then went first, which refused the whole backlog. With 30% of 1,200 cameras stalled for 1 s, 55 to 78% of the held releases were refused. The tracks bridged that gap, and a gap below 2 s had no flag. Sending those refusals also took the time that the other cameras needed: they were 95 to 99% on time at a load of 55 to 69%.

## Options

| Option | Verdict |
| --- | --- |
| Answer the timely release from a copy of the head's state, and run it again after the backlog | Not built. The copy would give out track identifiers that the real run later gives to other objects, and the reply would come from tracks that are a second old. It also doubles those cameras' cost while the worker is busiest. |
| A timely release waits for its backlog | Chosen. Every reply is the head's own, and no refusal is sent. The stalled camera stays late until its backlog has run. |

Three rules keep that wait short:

- **A backlog runs whole before the next starts.** By arrival alone, a camera's newer releases would stand behind all other backlogs, and every camera would recover last.
- **A backlog of up to three releases ranks as timely** if its newest one is. Jitter or a pause of the worker causes those, and they must not wait for a mass stall.
- **A saturated worker keeps no backlog,** as before. Releases behind a backlog show no timely wait, so an overload could hide among them until they expired, and no device would back off. A queue that gains more timely releases than the head runs for 0.4 s therefore also counts as saturation.

Whatever is still lost, on the edge or on the network, shows as a jump of the sequence number. Four or more consecutive releases flag the next 6 s, like [four missed ticks](bug-207-gaps-count-as-observed.md). Counting scattered losses too was rejected by arithmetic: at 10% loss, four of nine would flag about a fifth of the time.

## Result

`benchmarks/edge_latency.py --stalled-fraction 0.3`, on a shared Xeon whose speed varied by a factor of two between runs:

| Cameras; worker's load | Others on time; their p99 | Held releases refused | Stalled cameras on time, of a possible 75% |
| --- | --- | --- | --- |
| 2,400; 40% | 100%; 8 ms | None | 74.5% |
| 2,800; 44% | 100%; 9 ms | None | 73.7% |
| 3,800; 59% | 100%; 13 ms | None | 70.2% |
| 2,400; 70%, with a test suite on the same cores | 96.8%; 49 ms | About half | 63.0% |

In the first run, reading the burst of 11,000 releases took 16 ms, and running it 110 ms. Scanning the queue took 0.2 ms of each 1.4 ms pass, so we built no list per session. In the last run the worker became saturated, so it refused, and flagged, as designed.

**Tests.** `tests/edge/test_scheduling.py`, and `test_the_time_after_consecutive_lost_releases_is_flagged`.
