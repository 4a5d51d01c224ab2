# A simulated frame's cost, and a stalled host

## Problem

A precomputed device's frame had risen [from 33 to 48 microseconds](time-table-4.md#the-code-or-the-hosts), and took 83 to 105 in [the large runs](large-runs.md#the-large-runs), where starved hosts of cameras held most late frames. We profiled in place of bisecting, since the state machine's objects per frame were a known price of [compiling it whole](compiled-state-machine.md).

`perf` on three processes of 400 devices at 15 frames/s, on a loaded Xeon, with a symbol map for the compiled code:

| Part | Share of 48 microseconds |
| --- | --- |
| Compiled code. The canary filter had 2.9 points, the sort 2.3, and Numba's reference counts 1.8. | 30% |
| The interpreter's library. `PyList_Append`, which kept each local's object alive, had 2.9. | 30% |
| The kernel, with about 4 points for `getrandom` | 17% |
| OpenSSL, `cryptography` and the C library | 18% |

Functions of a few instructions, such as `_find_release`, had 1% each. That is the mark of cache misses. The limit is [still about 12 microseconds](compiled-links.md#the-limit).

## Each change

The shared machine's speed varied by half between runs. So we compared variants within one run: by process for the pages, and in alternate half-seconds for the prefetch. A run with two equal variants differed by 0.1 to 0.6 microseconds. The shares are of `perf`'s samples before and after, and the total fell meanwhile.

| Change | Gain by itself |
| --- | --- |
| The next event's device is prefetched from a table of its cache lines, and so are cipher contexts | A batch takes 23.6 to 28.7 microseconds per frame, against 30.6 to 35.5, in three processes |
| Huge pages, by `MADV_COLLAPSE` | 26.0 against 29.7, and 26.5 against 28.5 in another run. That was for all 300 MB of a process, which took 0.35 s. Only the pages in the table are collapsed now, which we did not time alone. |
| Reference counts, `append`, `pop` and `remove` are inline | `PyList_Append`, `Py_IncRef` and `list_ass_slice` had 4.2%, and left the profile. Some of their misses moved to the next reader. |
| Random bytes come from OpenSSL in blocks of 16 KiB | The kernel's ChaCha had about 4%, and left the profile. |
| The canary filter compares 16 positions at once | 2.9% to 1.0% |
| The sort's ranks stay in vector registers | 2.3% to 1.4% |
| Payloads and requests are written into their `bytes`; two buffers are reused | Numba's reference counts: 1.8% to 0.7% |
| No poll for a suspension; garbage is collected every 0.5 s, and blocks are counted every 10 s | They had 5 microseconds per frame at 5 frames/s. Not timed afterwards. |
| One poll of a partition per process, and a repeated reason is counted in compiled code | The polls of up to eight probes per camera had about a third of the samples during a partition. Not timed afterwards. |

**A wrong conclusion.** [An earlier prefetch](compiled-state-machine.md#each-change-by-itself) had gained nothing. It fetched the present event's device, in a loop of one process that nothing evicted. A real process shares its core, and only a fetch one event ahead overlaps any work.

## Together

`benchmarks/simulated_frame_cost.py --device-count 3000 --duration-s 45`, on 32 AMD EPYC virtual cores. These four runs ran at the same time, once. They include the first renewals, and a round's announcement to half of the devices.

| Microseconds per frame | 9908dcd4 | 085d7ef3 |
| --- | --- | --- |
| At 15 frames/s | 57.3 | 40.3 |
| At 5 frames/s | 93.2 | 64.6 |

The two rates give about 28 microseconds per frame, and 0.18 ms per camera and second beside the frames. A renewal takes about 1.4 ms of interpreted calls and signatures, and a round's announcement a TLS handshake.

## A stall

A request may leave about 112 ms late and still be answered on time, since its lag replaces its round trip. The runner skipped slots from 65 ms on, a limit from the time when retransmissions were interpreted. The first late batch now gets the whole 112 ms, and only a process that keeps lagging gets the lower limit. The lag still counts in each frame's latency.

1,200 devices at 15 frames/s, behind 30 to 50 ms, on 32 AMD EPYC virtual cores. All their processes were stopped 12 times for 100 ms, which covers 21,600 frames. One run each:

| | 9908dcd4 | 1e6f5215 and later |
| --- | --- | --- |
| Frames skipped; timed out | 8,481; 1 | 11; 599 |
| A device's microseconds per frame, with steady grants | 50.7 | 28.7 |
| The edges' p99, in ms | 12.5, 7.5 | 18.5, 11.5 |

The price is the burst, which raises the edges' p99. A signal does not delay the kernel's times of arrival, as a stalled virtual machine does for the replies that are in flight.

Real slow hosts have no such stalls: they lose 30 to 60% of their cores in slices of a few milliseconds. At 40,000 cameras, full devices took 82 of those hosts' 116 busy cores, and a profile put over 90% of that in the product's own code. So a full device on a crowded host now counts its wait for a core as its board's busy time, and skips the network as a slow board does. We have no measurement of that change alone.

A failed host used to leave host 0 waiting in silence. Its error, a crash of one of its processes, or 15 s without its heartbeat now appears in host 0's log.

## What stands in the way

**`steady.toml` saturates 32 virtual cores.** One run of its first 100 s, shortly after 1e6f5215, had 90.2% on time, 89.5% in the worst district, an edge p99 of 21 to 38 ms, 11,895 new sessions and no violation. That is worse than [the 97.4% of an earlier run](compiled-state-machine.md#what-stands-in-the-way), on another machine and of 60 s. We did not run the old source on this one, so a regression is not excluded.

| Cores | 0 to 4 s, 97% on time | 8 to 16 s, 79% | 45 to 53 s, 87% |
| --- | --- | --- | --- |
| Devices, of which 15 full ones take 2.6 | 14.4 | 15.9 | 13.9 |
| The edges' child processes; control processes | 8.3; 2.0 | 8.1; 2.1 | 12.8; 1.9 |
| Accountants and store | 0.2 | 1.1 | 1.1 |
| Trainers, which take only idle time | 0.0 | 1.9 | 0.0 |
| Withheld by the hypervisor; idle | 0.9; 5.1 | 1.7; 0.8 | 0.4; 0.9 |

- **The first renewals are the product's, and the dip is the shared host's.** They cost the servers about one core, and the simulated cameras 1.5, which real ones take from their own boards. The host had hardly that much left, and the fleet did not recover afterwards.
- **A frame costs 56 microseconds there,** twice as much as on an idle host.
- **The edges' children rose from 8 to 14 cores** between the 20th and the 80th second. We suspect replays of the dip's gaps, but did not separate them from the workers.
- The full devices of such a host now take the small network, which should free 1.5 cores. No run has shown that.

**`three_failures.toml` has no valid new run.** To save time we ran three at once on one machine, at 085d7ef3, expecting 5 cores each. They saturated it: 54 to 57% were on time, and every timing goal was missed. None had a violation or a refused version. A frame took 320 microseconds, probably because the scenario's uploads spread its devices over many nearly idle processes, whose batches take about 0.17 ms each even when empty.

**`dead_zone.toml` has not run at its size.** An edge tracks about 50 segments a second, so its eight edges would need about 125 s for 50,000 segments, and the scenario leaves 100.

## Old against new at 15,000 cameras

The first 60 s of `steady.toml` ran alternately on one machine of 32 AMD EPYC cores. The new source's third run was ended by our own time limit before its report. No run had a violation.

| | 9908dcd4 | c7bef643 |
| --- | --- | --- |
| On time in the worst district | 68.5, 99.2, 96.0% | 98.9, 99.996% |
| The worst edge's p99, in ms | 83.5, 21.5, 27.5 | 20.5, 12.5 |
| A precomputed device's microseconds per frame | 76, 60, 61 | 45, 43 |
| An edge's microseconds per frame | 55, 37, 38 | 37, 36 |
| CPU seconds that the hypervisor withheld | 128, 26, 71 | 47, 9 |

So these 60 s show no regression, and one run met both goals. The on-time share follows the withheld time in all five runs, so only the gain in CPU time is established. The runs end before the first new version, which the run with 89.5% included.

## The three failures, with release 0.4.0

`three_failures.toml` ran twice at aa562e49, alone on 32 Xeon cores. Neither run had a violation.

| | First run | Second run |
| --- | --- | --- |
| Cores that the hypervisor withheld | 0.04 | 2.3 |
| An edge's microseconds per frame | 117 | 203 |
| D5; L3; the slowest version's propagation | 99.94%; 100%; 8 s | **98.4%; 65%; 38 s** |

In the second run, the edge that took over most cameras had 6,725 frames/s and estimated its capacity at 6,341. The fleet fell to 33% for 5 s, although the machine averaged 12 idle cores. So a slightly overloaded edge can still lose far more than its excess, as [the starved workers](edge-starved-workers.md) do.
