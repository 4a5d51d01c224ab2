# A restart of the store, and of 400,000 cameras

[The large runs](large-runs.md#what-stands-in-the-way) found four limits in the control plane. Old is commit 9908dcd4. Every figure here is from a saturated machine, with a load average of 30 to 150 on 32 cores unless stated, so only the ratios carry over.

## The store

**Where the time went.** etcd's log shows that a start rebuilds its index of all revisions twice: once to check the snapshot, and once to serve. A learner rebuilds it once. A restart did that seven times in a row.

| Seconds on four shared cores, with 400,000 accounts in 1.5 GB; one run each | Old | One opening |
| --- | --- | --- |
| Each member reads its position, two rebuilds each | 37 | 57; one member took 37 |
| Two disks are compared | 63, with two rebuilds | 3 |
| The first voter starts | 24, with two rebuilds | 0 |
| The learner receives the file | 10 | 12 |
| The learner rebuilds its index | 14 | 17 |
| Until the store serves; its CPU time | 149; 274 | 90; 149 |

**The limit** is one start of etcd on all members at once, or two rebuilds. Three rebuilds and a transfer remain, which is about twice that.

| Change | Why it keeps the protection |
| --- | --- |
| A member inspects its own disk, and not a copy. | Every later use of that disk is `--force-new-cluster` too, or discards it, so no position changes. A copy remains for a disk that is short of space, has kept data, cannot be read, or whose format its etcd could upgrade. |
| That etcd stays open, and the source's becomes the first voter. | It listens on a socket that the peer proxy does not know, and its learners are removed before it reports. So no two open disks exchange a message. |
| Equal `HashKV` checksums end the comparison. | [Bug 803](bugs/bug-803-damaged-disk-wins-restart.md) rejected them because intact disks can differ. So any difference still goes to the digests. A damaged disk passes with a probability of 2^-32. |
| The supervisor compacts the history, and not etcd. | An open disk would otherwise drop, after 60 s, the revision at which it must be compared. It would then pass as a disk that cannot be compared. |
| An account omits its defaults. | It has about 540 bytes instead of 880, and the file has 0.93 GB instead of 1.74. Each release with this format has the same defaults. |

| `benchmarks/store_restart.py`, seconds until the store serves | Old | All changes |
| --- | --- | --- |
| 400,000 accounts, on 12 AMD EPYC virtual cores beside two other benchmarks | 125 | 41, 38 |
| 120,000 on four shared cores, with too few snapshots | 52, 61 | 28, 44 |

A disk with fewer than three snapshots, as in a member's first 15,000 log entries, is still opened three times, because the voter must [start from a snapshot](unmodified-etcd.md).

**Not built.** Two members could start as an ordinary Raft cluster beside their inspected copies, behind closed proxies, and so reach the limit. An unverified disk would then vote, which needs a second safety argument and its own fault tests. Reading etcd's files would tie us to their format again.

**Evidence.** `fault_schedules.py` lost no write in 18 episodes on etcd 3.5.16 and 6 on 3.4.23, all with frequent snapshots. `power_loss.py` lost none in 8 trials on 3.5.16; the ninth stopped because the script could not unmount a disk. The negative controls were not repeated.

## The accountants

**A wrong guess.** We expected work for callers that had left. An accountant already drops those requests before any cryptography. Its profile under load shows about half in cryptography, which a first call cannot avoid: 0.22 ms of 0.5. The account's own handling is 13 microseconds. **A call's CPU time is therefore unchanged.**

The waste was in datagrams. A dropped request was sent three or four times, timed out, and went to the next accountant with a request for its key. Each costs Python's `recvmsg` and, on the large runs' hosts, a pass through a tunnel on the same cores. That this explains their 3,000 sessions a second is an inference, since no profile of that minute exists.

An accountant now answers a request that has waited for 0.1 s, or finds no free slot, with a time in one schedule (`transport/retry_schedule.py`). The reply costs no cryptography. A device keeps its accountant three times in four, and waits at most a third of its grant's remaining time between calls. A scan of the accounts pauses while callers wait.

`benchmarks/control_plane.py`, with 6,250 devices for a quarter of a core, which stands for 25,000 per accountant, and with young grants. Each row is one pair of runs.

| Old; new | Answers/s | Datagrams per device | 98% have a grant after |
| --- | --- | --- | --- |
| `restart --cpu-share 0.6` | 156; 196 | 21.9; 11.6 | Over 50 s, with 81% then; 41 s |
| `power_loss --outage-s 10`, side by side, from the servers' start | 170; 160 | 18.0; 15.6 | 37 s; 27 s |
| The same, one after the other. The new run's generator stalled for 10 s. | 191; 163 | 16.3; 17.0 | 23 s; 31 s |
| `restart` at a sixteenth of a core, with 2,500 retries/s and a move after every second deferral | 85; 78 | 23.3; 19.6 | Over 45 s, with 81% then; 87% then |

The last row is why the rate is 1,500 a second. A rate that follows the measured throughput would fall during an outage of the store, and the fleet would then sleep through its return. The price of a fixed one is that 25,000 waiting cameras need 17 s even on a fast core. An unscaled run of 50,000 devices in ten processes gave no figure, because the generators lagged by a minute.

**Renewals.** Each device advanced every renewal by a fixed share, up to a quarter. First renewals were then densest at 10 s, with 15% of the fleet a second, and the early devices renewed more often for good. Now only the first is advanced, uniformly from 7 to 20 s, which is 7.7% a second. A run makes three renewals in its first two minutes instead of three or four. These figures are from the formulas. No grant is larger than before.

**What stands in the way.** A live camera makes a second call for [the steady grant](../docs/operations.md#grants) once an edge has served it, and that call competes with the others' first. Taking it at once would raise what a crash loop forfeits. A session key would make renewals about a third cheaper, and no start.

## Concurrent enrolments

Each of 62 commands kept 960 accounts in flight, which is 4 s of the store's work against a timeout of 1 s, and the store finished every abandoned call. A member now runs four bulk calls of operators, and refuses the others at once. Their callers wait without a limit. A call with at most 16 keys, such as a stop of offloading, is never refused.

That alone still failed 1 of 62 commands in one run and 4 in another: a command that had waited for 10 s had no time left for retries, and failed at its first timeout. Timeouts no longer count while the store refuses calls. Then 62 commands enrolled 200,000 cameras in 54 s on four shared cores without a failure, in one run. The old code did not fail in its one run on 12 cores, so this benchmark does not reproduce the large runs' 45 failures. Waiting costs time: 30 s against 24 there, and 19 s against 8 for four commands.

## `dpsplit status`

Its stages ran one after another, and it opened three connections to each server. The other servers and the feed's list of cameras are now polled during the second between the edges' two samples, and the statement's call reuses a connection. Against stubs of 80 edges, 16 accountants and 32 feed services, whose list takes 0.5 s, it took 4.6, 3.8 and 4.2 s instead of 9.3, 5.1 and 5.3. Its own CPU time was 2.2 s of that, for imports and, by count, about 200 handshakes. With the sampling interval, 2 s is out of reach.
