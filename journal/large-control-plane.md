# The control plane at 400,000 cameras

Unless stated, figures are from a 32-core Xeon with a load average of 30 to 65 from other work, and from one run. CPU times are steadier there than wall times. [Revocations](fleet-statement.md#lists-in-chunks) and [five years of versions](version-archive.md#five-years) have their own entries.

## The limit of a start

`benchmarks/large_control_plane.py` calls eight accountants as fast as they answer, on 400,000 accounts.

| One call | Measured | Limit |
| --- | --- | --- |
| Accountant | 0.44 to 0.59 ms | 0.22 ms: HPKE 0.056, the device's signature 0.11 with its key, and the grant's 0.037 |
| Each etcd member | 0.07 to 0.09 ms | Not counted |
| The Python in front of etcd, on all three members | 0.08 to 0.11 ms | |
| Calls per second | 8,100 to 13,600, and 4,000 to 4,900 at loads of 80 to 140 | 36,000 on eight cores |

So accountants scale out, and the store carried the 6,700 calls/s that open 400,000 runs in 60 s. We did not find its ceiling. **We had expected to redesign the store's path, and the rate was never the problem.** The number of calls was: a camera made three or four in its first minute, and 400,000 that wait sent one datagram a second each.

## Fewer calls

| Change | By itself |
| --- | --- |
| The first grant is sized anew for each attempt, by the frames that the run has waited. B6 already allows 30 s plus twice the age. | A camera that is served at t renews at 1.7 t + 20 s or a quarter sooner, not at t + 11 s. The later the fleet, the fewer its renewals. |
| The reserve stays at 10 s until the age of 20 s. | First renewals lie between 10 and 20 s, not between 8.6 and 11.4. The price is 15 s less reserve in a run's first 20 minutes. |
| Attempts back off to 0.1 s per edge, and retransmissions double. | 477 attempts a second instead of 846 to 881 in the power loss below |
| An accountant runs 512 calls instead of 1,024. | Not measured. Sixteen then queue under a second of work at the store, after which its clients would fail over and repeat. |

A device does not know its budget before its first grant, so the accountant applies the limit of a quarter to the part that the wait has added. A larger first grant for all was rejected, since it weakens B6.

`benchmarks/control_plane.py` runs the devices' own timing. Old (3b655f57) and new ran side by side, three times. The scaling is pessimistic: an accountant's start, polls and scans are not scaled with its CPU.

| Seconds until that share has a grant for good | 50% | 90% | 99% | All |
| --- | --- | --- | --- | --- |
| 13,300 cameras per accountant, as for 40,000: old | 6, 6, 5 | 11, 11, 8 | 14, 19, 9 | 19, 20, 10 |
| New | 5, 5, 5 | 11, 12, 11 | 12, 13, 12 | 12, 13, 13 |
| 25,000 per accountant, as for 400,000: old | 23, 53, 12 | 40, 77, 35 | 45, over 77, 44 | 49, over 77, 45 |
| New | 16, 26, 11 | 25, 53, 21 | 27, 56, 23 | 29, 59, 24 |
| The same, with the servers starting 30 s after the cameras, from their start: old | 42, 47, 28 | 56, 62, 68 | 61, 68, over 77 | 64, 71, over 77 |
| New | 21, 24, 21 | 33, 36, 30 | 38, 41, 35 | 41, 50, 40 |

In the second run of the middle rows, the machine's load was 64 and the generators lagged by 2.6 s. Up to 1.5% of the cameras lost a grant there, and 5% with the old code. In the other new runs the share never fell.

## Work that grew with a product

Adding accountants, edges and feed services made each other's work grow. Reading found the first four, and profiles of the first runs on many machines the rest.

| Work | Grew with | Now |
| --- | --- | --- |
| Each edge announced itself to each accountant, and got all edges back. | Accountants times edges squared | Three primary accountants |
| Each server polled each accountant for the statement. | Accountants times edges | Three random ones |
| Each feed service scanned all accounts, and each `status` did. | Services times cameras: 64,000 accounts/s | A primary keeps one scan. Sixteen partitions then read theirs in 2.8 s together. |
| Each feed service scanned all cameras' lines at its start. | The same: 12.8 million entries, in the cold start | A member shares one scan among those that wait. |
| Each feed service's health poll made each server call the store. | Services times servers | They share a check for 0.9 s. |
| Accountants stayed on the member that had served first. | One member's Python was at 95%, the others at 38%. | Each returns to its own. |
| Each edge listed its devices every second, and an idle leader counted them. | Half a core | Every 10 s, and only a plan visits them. |
| Each edge made the coordinator read a new version from the store. | 160 times 2.7 MB | One read |

Only the third was timed by itself. Letting each caller scan a share of the keys on every accountant would have kept `status` current, but a scan costs the store about 6 s of Python and 13 s of etcd, however it is divided.

**A wrong guess.** The first version refreshed only a large fleet's scan, so a fleet that was enrolled after the accountants' start was never noticed, and the summary took 21 s. After that, `status` still took 16 s just after a restart, because the first scan competes with the fleet's start. It now leaves out the budgets until that scan ends, and took 4.6 s then and 3.6 s afterwards, at a load above 80. It takes 3 s with 3,000 accounts. The scan was also slower than it had to be: pages ended at 584 keys, and each range waited for etcd to catch up. Without both, a disk's digest takes 15 s instead of 19.

## Rounds and imports

A round ranks a random sample of 12,000 cameras that can pay, and reads them by key. Devices with more budget are still preferred, so spend stays even, and the charge uses the whole fleet's size. A fleet below that size plans as before. If hardly any camera can pay, the sample grows to the whole fleet.

`benchmarks/large_round.py` ran three rounds of 90 s with 400,000 accounts and 160 edges, before the device lists were thinned. Its twelve edge processes were saturated by building uploads, and delivered only 226 to 370 of the 1,500.

| Seconds from the close, in three rounds | Half of the edges | 90% | The last |
| --- | --- | --- | --- |
| The commit | | | 6.0, 19.8, 3.8 |
| The next round's announcement | 9.8, 21.7, 5.5 | 10.7, 23.0, 6.2 | 11.2, 23.1, 7.2 |
| The new version on the edge | 12.8, 22.4, 5.9 | 19.4, 29.4, 9.8 | 21.5, 31.6, 11.3 |

**Downloads yield to frames.** We first left them alone: a district of 2,500 that spreads them over 20 s takes a quarter of its control process and 42 Mbit/s, on top of 110. Then a run of 120,000 cameras with rounds of 120 s, and so a spread of 12 s, fell to 70 to 80% on time for 20 s after each version, and 90% had it only after 36 s. Nothing slowed the downloads once they did harm. That spread is now 20 s. A camera whose last second was over 5% late, or whose edge invites no replays, draws another time within 40 s, for a bounded part of the round. Both signals existed, and neither depends on pixels. This has only unit tests. A shorter spread would gain 10 s in a round of 600, and double the burst. The approver polls every 2 s instead of 10, which gains 4 s on average for nothing.

An import of 500 or more cameras scanned every account, from a snapshot that etcd keeps for 60 s. It now reads its keys. A file of lines for over 128 cameras read all layouts, and one for the whole fleet exceeded the limit of 64 MiB.

## What stands in the way

[A later entry](fleet-restart.md) shortens the first two.

- **The store's own restart.** After all three members were killed at the peak of a start, the accountants were healthy after 65 s. etcd opens the 1.9 GB four times in a row, at 7 to 9 s each: to read each disk's position, to compare two disks, to serve, and on the joining member. The comparison takes 15 s more. Keeping the first copy running for the comparison would save one of those. We left that protocol alone, since it is what refuses an old or damaged disk.
- **After a power loss of 120,000 cameras on many machines,** the store took 27 s, and the cameras 30 s more. Six accountants need 11 s of CPU for them, and a camera that has waited long retries only every 10 to 15 s. We did not shorten that backoff, since it is what keeps 400,000 from flooding the accountants.
- **A call's cryptography** is half of its cost. A session key per run would remove it from renewals, but not from a start.
- **The Python in front of etcd** is one process per member. At 0.1 ms per call, the three carry about 30,000 calls/s.
