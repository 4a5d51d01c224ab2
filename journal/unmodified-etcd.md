# Restarting etcd without editing its log

**Problem.** The restart in [etcd-recovery.md](etcd-recovery.md) read and wrote the Raft log, so the store refused every series but
3.4, which upstream has ended. The fault model is unchanged: at most one disk is old or empty until its member has caught up.

## The procedure

Without a quorum, the first supervisor stops all three members. Each records the next epoch, and runs `--force-new-cluster` on a
copy of its disk to read its (epoch, revision). The highest is forced in place and writes the new epoch. The others join as
learners, and nothing is served before the second voter. An intact disk is now [opened itself, and only once](fleet-restart.md#the-store).

That option drops entries above the disk's commit index. So a result is returned only after a later entry has committed in the
same term, which carries the commit index to two disks. Reads need that too, since a retry that finds its charge is an
acknowledgement; they skip it for revisions that are known to be durable.

| Case that the outline missed | Resolution |
| --- | --- |
| etcd panics ("removed all voters") on a learner's disk. | Such a disk has no position. Any other failure blocks the restart, because that disk may be the only current one. |
| A promoted member's vote can count before its disk knows of the promotion. | A key marks promotions in the log; within one, a third entry commits. By argument; never observed. |
| The only voter loses its disk after the second member was wiped. | That member keeps its earlier data until it serves. |
| Two interrupted restarts could use one epoch. | All three record it before any cluster uses it. |
| A joining etcd takes its identifier from any voter, also a lagging one. | It starts once every voter lists its admission. |
| A cluster forced from an empty log has an entry of term 0, on which every learner panics. | Revision 1 counts as no data. The `no_fsync` control found this. |
| A supervisor killed between `fork` and `setpriv` left etcd alive with the directory's lock. | The child checks its parent after requesting the signal. Seed 4 found this; the race was in release 0.1 too. |
| A killed member's database can be ahead of its log, and learners that replay the log then disagree with it. | The first voter starts from a snapshot, so they copy its database. [Random seed 1022 found this](independent-promise-check-0.3.md#members-that-disagree). |

## Evidence

Debian's 3.4.23, 3.5.16 and 3.5.30 each pass `tests/store`. No 3.6 build was available, so its renamed option is untested.

| Experiment | Result |
| --- | --- |
| `fault_schedules.py`: 15 episodes on 3.4.23, 35 on 3.5.16, 25 on 3.5.30 | No lost write. Writes resumed within 9.5 s of the last fault, and all members served within 21.3 s, on an overloaded machine. The 20 episodes of seed 4 ran after the last two fixes above. |
| The same, preferring the oldest disk | Lost a write in the second episode (509 after 524). |
| `power_loss.py`: 10 trials on 3.4.23, 20 on 3.5.16, 20 on 3.5.30; half also lose a disk | No lost write. |
| The same without the second entry | Lost a write in the first trial, with all disks intact. |
| The same without `fsync` | The store did not start again after the first trial. |

A restart is slower than with log edits, where the bounds were 4.8 and 11.9 s. With 400,000 accounts it served after 19 s.

## Scans

With 400,000 accounts, release 0.1 took 55 s for a backup, of the 60 s that etcd retains, and `status` omitted the budgets after
32 s (load average 30 to 53). etcd visits every key of a range whatever its limit, so paging was quadratic. Ranges now end at keys
from an earlier keys-only read: 15 to 20 s at a similar load, and 21 to 35 s at 85. That was still near the limit, so accounts are
now read after the snapshot and outside it.

## Later rules of the supervisor

- A disk from before a restore never counts. If all members restart with one, it moves to `replaced-TIME/`. So does a disk whose history has forked from that of the other two, or from that of the latest `reconcile`. If no two disks hold the same store, the first member exits and describes them.
- If all members restart and one has a full disk, it inspects a copy of its data in the temporary directory, in `/dev/shm` or on another member. The other two then serve.
- A leader whose `fsync` and round trip to the nearest member take over 0.1 s, and four times as long as another member's, hands over to that member.
- Each member compares a page of the store with the others every 2 s. Any difference closes the store, and the member that differs copies it again. A restart of all members first compares the two most recent disks. If they differ, the third decides; if it cannot, the first member exits and names them.
- Nobody joins a replaced host that resumes as a cluster of one.

On three shared AMD EPYC cores, a store of 7.7 GB, the largest tested, was backed up in 227 s within 340 MiB per member, and a returning member copied it in 23 to 28 s.
