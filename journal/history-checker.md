# The history and its checker

## Problem

The promises must be checked from what clients really sent, on a fleet of up to 400 million frames on a hundred hosts
whose clocks differ. The record must survive SIGKILL, cost little per frame, and raise no false alarm on a loaded machine.

## Recording

The frame path writes five 80-byte records per frame into a shared file mapping, with the record's kind as its last
byte. A store to the mapping survives SIGKILL without a system call, and a torn record reads as the end of the file. A
buffered file was ruled out without a trial, because a kill loses exactly the records around the fault. Everything else is
rare, and goes to a second file as MessagePack, with one `write` per event.

`benchmarks/history_cost.py`, on 4 shared cores at a load average of about 60, three runs:

| Figure | Measured | Aim |
| --- | --- | --- |
| Recording, digests and scan per frame, in a tight loop | 72, 95, 97 us | 50 us |
| The same at 15 frames/s, with cold caches (one run) | 389 us | |
| Disk per frame | 523 to 528 bytes | 2,000 |
| Checking one host's share of the full fleet, 3.96 million frames | 12.9, 13.3, 13.5 s | 60 s |
| That host's summary | 0.5 MB | |

The recording cost misses its aim. The best times of its parts add up to 25 us (two scans 15, two digests 3.5, five
records 6), and the rest is interpreter overhead under contention. With cold caches the scan is 95 us of the total.
Scanning in batches would save perhaps 65 us, but needs a second mapped buffer to survive a kill, and was not built. A
simulated device's CPU time therefore includes up to 0.4 ms per frame that a real device does not spend. The benchmark
checks one device's files under 400 names, so it reads from the page cache, and its summary holds no round.

One cost was found only in a real run: every device scanned the same 0.7 MB model, which stalled its frame loop for
14 ms at each version. A marker file per digest now lets one device per host do it.

## Checking across hosts

The first plan read the final state on one host and compared accounts at the merge. M2 and M7 would then need every
upload's vector in the summaries, because only the manifest says which uploads count. Each host now reads the final state
itself, adds up its listed uploads, and keeps only sums, maxima and samples of bounded size.

## Noise tests

The payload is quantised and saturates, so the variance of payload minus clean value depends on the scene. Each code is
instead turned into a quantile of the declared distribution, drawn uniformly within the code's interval. Those are exactly
uniform for any clean value, so Chernoff and Hoeffding bounds apply with no tuning. The intervals come from encoding and
decoding a ramp, so the test follows a change of the wire format.

For M7, the total variance is a weak statistic: omitting the dropout noise at 30% dropout lowers it by 15%, and the
tolerance for 12,000 values is 12%. Subtracting the devices' recorded shares first leaves a drop of 23%.

P3 does not repeat the mechanism's choice of divisor. It fits one gain between its own convolution and the clean values,
and computes the cost of that gain under its own bound. On the packaged model this is 0.997 of the charge.

## Conditions that a client cannot see directly

- **D3.** A client cannot tell an ignored datagram from a lost one, and an edge's counter is not evidence. The kernel's
  count of dropped UDP datagrams is independent of both, and bounds the unanswered releases.
- **P5.** A correlation of cost with labels proves nothing, since the edge's replies correlate with labels too. Replaying
  the controller from the recorded replies is exact. An upper bound on the time of sending would fail under load.
- **M9.** Recomputing the edge's reply would not tell versions apart, since rounds do not train the head. It was not built.

## Wrong guesses

- One repeated 64-bit payload digest counted as repeated noise. Over 40,000 devices that has a chance of 1e-7 per run,
  above the limit of 1e-9, so it now takes two.
- Requests had to re-encode to identical bytes. A new optional field then made every older history violate P2.
- A run without a fault-free second had a baseline of zero, and so met L1 whatever happened. Its baseline is now 100%.
- The packet capture could not decrypt etcd's peer links, because etcd logs no TLS keys. The test now injects a short
  store partition, which routes those links through relays that end TLS in Python.

## One checker

The second checker ([independent-promise-check.md](independent-promise-check.md)) had its own recorder, and stopped running
with each change of the protocol.

| Its own checks | Now |
| --- | --- |
| Each key is linearizable, and an account never goes back | S1 and B1. The second checker compared clocks across all processes. Hosts share no clock, so they compare revisions only. |
| A district's sum is exact | M2. Keeping every masked upload is too large for 40,000 devices, so each records one linear checksum. |
| The helper's noise and the dropout noise, each by itself | M7, without the helper's key: the district sums, less the devices' noised updates and the answer, leave the helper's noise. |
| A round's outcome agrees with the versions | M3 |
| Each reply equals the head run alone; deltas applied; revocation and restore during a run; no gap in round numbers | Not ported. The first costs as much as the edges, the second is verified by each device, a simulation has no operator, and numbers may now be skipped. |

S1 takes 3.8 µs, 47 bytes of disk and about 170 bytes of memory per access (2.1 million accesses to 40,000 accounts).

B2 called `compute_limits`, and so could not see an error in it. It now solves the proof's two linear inequalities itself,
and a production bound that is 1% too small is a violation.

Removing P2's allowance for older histories made all 270 devices of a correct run violate it. The allowance had also been
accepting an integer in a float field. P2 now compares the decoded values, and rejects a repeated key.

A full fleet's pooled noise test sees a CDF error of about 1e-4, and one grid step is 5e-5. The checker's limits of each wire
code were therefore compared with the encoder for every profile and level at 1, 5 and 15 frames/s: none differs.

## The check of a feed service's host

`benchmarks/history_cost.py`, one run each on 7 cores of a busy machine. A device host's 3.96 million frames take 23 to 26 s,
which is 6 s per million, with 150 MB per worker. An edge records no frames, only the names of cameras with a crossing.

The slowest host was a feed service's, with 4.6 million crossings in 1.2 GB of events. One tuple per crossing, sorted by
line, took 66 s. One `lexsort` of nine columns takes 14 s. Both need 2.2 GB, of which the file is more than half.
