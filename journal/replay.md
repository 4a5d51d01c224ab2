# Replaying dead zones

## Problem

A camera without a session released nothing, so a bus lost the counts of every tunnel. A stall above 3 s did the same. In the cellular trace, 1.0% of the time is in outages of 2 s or more, so 99.5% could not be observed without a replay.

## The limit

| Resource | A dead zone of 10 minutes at 15 frames/s needs | It takes |
| --- | --- | --- |
| The uplink | 9,000 payloads of 96 bytes: 0.86 MB | 1.6 MB, with a record of 35 bytes each and the warm-up |
| The edge | One pass of the head per release | 1.37 passes. A segment of 410 releases took 21 ms on a loaded Xeon, 15 ms of it in the head. |
| Time | 7 s at 1 Mbit/s | 45 s until the device has its confirmation. The pacing accounts for 33 s of them. |

A third of a fleet that returns from 5 minutes brings as much work as 137 s of all live traffic. With a third of the cores idle, that takes minutes, in any design.

## Options

Only the last was built.

| Design | Why not, or why |
| --- | --- |
| Replay datagrams in the session, through the worker's scheduler | It needs a window, retransmission and congestion control on the device, a second tracker with its own clock per session, and a fourth class in the scheduler. A datagram's acknowledgement would also say nothing about durability. |
| Hold the live counting until the backlog has been replayed in order | One tracker would do, but its replies need the newest release at once. |
| **Self-contained segments over TLS, tracked by an idle-priority child** | TCP retransmits and the kernel paces. The scheduler of the operating system puts it below live traffic. `WorkerFeed` runs unchanged on a mock clock. A simulated device pays one copy per frame, and two calls per segment. |

**Counting once.** The feed already dropped a crossing whose sequences another stream had claimed. Three things were missing.

- A session's claim was one range, and covered its own gaps. A gap now starts a new stream.
- Occupancy sums are not idempotent. A segment therefore claims its range as a whole, and a repeated one is dropped with all its records.
- A release without a reply may have been counted. Its replay supplies crossings, seconds and maxima, but no sample of the mean.

An edge's disk is not enough for an acknowledgement, since that edge may never return. The device keeps a segment until a permit says that a feed service has stored its report.

**Time.** A board's wall clock can be anything. The permit carries the edge's monotonic time, and the device states each slot relative to the permit's arrival. An upload's duration then does not enter the date, and the error is the permit's return trip.

## Accuracy

`experiments/replay/measure_gap_counts.py` counts the same payloads with and without a gap, so the noise cancels. The first version looked right on one real run of 30 s (409 crossings against 404), and then missed the bar on 10 minutes (4,321 against 4,490).

| Gap of 10 minutes, error in % | `pets` | `bridge`, three lines | `freeway` | `motorway` | `shopfront` | `highway` |
| --- | --- | --- | --- | --- | --- | --- |
| Warm-up of 5 s | -0.3 | -4.7 | -0.7 | 0.1 | -5.7 | -0.4 |
| 15 s | 0.3 | -4.0 | -0.1 | -0.1 | -1.5 | -0.1 |
| 30 s, which doubles the traffic | 0.0 | -0.7 | 0.0 | 0.2 | -2.0 | 0.3 |
| 5 s, and the previous segment's scene prior | -0.9 | -1.2 | -0.2 | -0.1 | -8.8 | 0.2 |
| **10 s, and that prior** | -0.2 | 0.1 | -0.2 | 0.1 | -3.5 | 0.1 |

Each figure is from two gaps. The prior is a cache in the edge's tracker, so a segment still needs no other.

| Gap of 20 to 28 s, seconds of counts lost | `pets` | `bridge` | `freeway` | `motorway` | `shopfront` | `highway` |
| --- | --- | --- | --- | --- | --- | --- |
| The replay starts 0.25 s late, like a takeover, and overlaps the new session by 1 s | 0.63 | 2.17 | 1.09 | 1.14 | 6.76 | 0.57 |
| The same, with a first pass over the segment to learn its prior. Not kept. | 1.03 | 2.65 | 0.61 | 1.14 | 6.65 | 0.46 |
| **No delay, and the session counts only after a handover of 3 s** | -0.16 | 1.01 | 0.63 | -0.03 | 3.9 | 0.47 |

An overlap gained 0.2 s, and no more at 3 s: in a busy street the session's claim starts with its first frame, and displaces the replay's better crossings. So the session must stay silent. By the position of the lost crossings, the handover gained 0.5 s and the missing delay 0.3 s.

## The grant

A young run's grant covered 10 minutes only from its 15th minute. Nothing is refunded, so a larger first grant is lost at each restart: 20 minutes are 1/135,000 of the default budget, but a loop of one restart a minute would spend 20 times as fast as a running camera. A camera now takes the steady grant once an edge has served it, unless a file says that its last three runs were short. A camera that fails at its start is never served. A crash loop costs one hour more than before. One that also empties the disk is not limited, and B6's bound for a young real camera is now 20 minutes. The simulator keeps the growing grant unless `has_steady_grants` is set.

Without replies the controller would have taken every street for empty, and spent the lowest level, which carries one object. It now spends the cap, for which the budget is planned.

The first real run also showed a camera that had not renewed 57 s after its return, because its retry waited for up to a third of its grant. A session that follows a gap now ends that wait within 20 s.

## Failures

| Symptom | Cause | Change |
| --- | --- | --- |
| In a saturated run of 400,000 cameras, permits took 35% of the edges' control processes | Lateness made gaps, and a refusal cost as much as a permit. We had gated on the worker's state, and the control process was the bottleneck. | Replies carry an invitation, which a busy control process withdraws within 2 s. |
| The checker found crossings stored 1.0 to 1.8 s late, at 1 and 2 frames/s | The live code dates a crossing at most 1 s before the newest release. | A replayed crossing takes its own release's time. |
| On an uplink of 256 kbit/s, 73 live frames timed out during a replay of 2 minutes | The first upload ran at 32 times real time, and the speed fell only after it. | Uploads start at 8 times, and a faster one is abandoned when the round trip rises: 3 timeouts, and 35 s in place of 23. |
| The checker found replayed times that differed from their slots' | A preemption between two clock reads looked like a suspension of the board. | The read is repeated, and the log rounds suspended time to seconds. |
| 16 tests of the feed failed | Their reports had the epoch 0, which marked a replay. | The marker is negative. |

## Results

The machine was shared, at a load of 50 to 150 on 32 cores.

| Two real RTSP cameras on one video, one of them behind a link of 50 ms | Crossings, against the connected camera | Observed | Confirmed after |
| --- | --- | --- | --- |
| `bridge`, 30 s, in its minute | 392 against 392 | 100% | 8 s |
| `bridge`, 10 minutes | 4,406 against 4,512 (-2.3%) | 100% | 33 s |
| The same, with the slow start | 4,459 against 4,446 (0.3%) | 100% | 45 s |
| `pets` on 1 Mbit/s, 30 s | 154 against 156 | 100% | 14 s |
| `pets` on 1 Mbit/s, 10 minutes | 1,698 against 1,725 (-1.6%) | 100% | 35 s |

Two cameras differ by about 1% over 11 minutes from their noise alone. No frame timed out during these replays. All but the third row are from before the slow start.

| Simulation on three cores | Result |
| --- | --- |
| 128 cameras on the cellular trace for 240 s, all watched | 99.79% observed, and no violation |
| `dead_zone.toml` with 600 cameras | The others are 99.97% on time, and 100% from the return on. All time is observed, after about 85 s. |
| The same with 1,200, which saturate the cores | The others are 97.0% on time, with dips before and during the replay. 87% is observed 100 s after the return. |
| 36 of 60 cameras return from 100 s, an edge is killed during their replay, and another loses its replies | 99.6% observed, and no violation |

`dpsplit audit --timing` found 0 bits/s in its 13 cases, with a detection limit of 0.3, and both controls leaked. Its server cut no link then.

## Auditing a replay

One replay gives the server one sample of the device's response, which could show nothing. So the audit's server cuts the link for 4 s in every 16, and confirms a segment only after 25 uploads. That gives about 65 uploads and 650 replayed records in 80 s. A first version confirmed none, and saw only its first segment's 165 records. Each permit arrives in the 45 ms before a release, while a frame is detected. The new features are the time from a permit to the upload's first byte, the bytes between two releases, and every field of the replayed records, including those of releases that never left live.

Neither case leaked, with or without real-time priority, at a limit of 0.23 bit/s. The control with outages leaked 3.7 bit/s, but only in its live releases. So nothing shows that these new features would find a small leak.

## Why a short gap loses crossings

`measure_gap_counts.py DIRECTORY 30`, three runs of 40 gaps each. A cell has the error in percent of the gap's own crossings. The counts now go on for 60 s after the gap, in place of 20.

| Variant | `bridge` | `shopfront` |
| --- | --- | --- |
| The product | -10.4, -10.6, -7.9 | -10.1, -10.8, -13.3 |
| Of that, after the link has returned | -7.8, -7.0, -5.2 | -6.0, -5.6, -8.8 |
| The replay and the new session get the old session's scene prior | **-0.9, 0.3, 0.2** | -10.3, -12.3, -15.0 |
| A warm-up of 30 s | -8.1, -10.3, -5.6 | -6.6, -4.8, -8.1 |
| A handover of 10 s | -7.6, -9.1, -5.8 | -7.3, -7.4, -8.0 |
| Both | -5.5, -8.2, -3.1 | **-3.2, -0.2, -3.4** |

**Most of the loss is not in the gap.** It is in the new session's first half minute, as after any takeover or restart. The two videos have different causes, and my guess of one common cause was wrong.

- On `bridge`, it is the scene prior. Its crowded, fast vehicles need their lane's velocity from their first cell on.
- On `shopfront`, the prior changes nothing, and longer tracks do. The losses lie just after the two points at which the tracks are new: 9 of 40 crossings in the gap's first 2 s. Probably these are people who have stood near a line for longer than the warm-up.

Neither remedy was built. The prior must reach the tracker's process and whichever worker gets the new session, or travel with the device, which is a new message. The longer overlap makes the replay of a 2 s outage 43 s long in place of 16, delays 7 s more of live counts after each, and adds 40 kB to each device's ring. That changes a fleet's load after a dead zone, and needs a large run.

## What stands in the way

- **A short gap in a hard scene.** With the final code, gaps of 30 s lose [8 to 13%](#why-a-short-gap-loses-crossings) of their own crossings on `bridge` and `shopfront`, and at most 1.3% on the other four videos.
- **The queue is in memory.** A bus that is switched off in an underground depot loses its last minutes.
- **An edge has one tracker,** of about 50 segments a second, and an edge without idle CPU time replays nothing.
- **`--feed-output` gets no replayed frames.** Behind a round trip of 1.5 s its lines are 3 to 9 s late, as they were before, although no frame is lost.
