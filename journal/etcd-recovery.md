# Restarting etcd members without trusting their disks

**Problem.** Raft assumes that a disk never forgets. A member that returns with an old or empty disk can form a quorum with
a member that lags, and acknowledged writes are lost. A member cannot tell that its disk is old, so every restart is
suspect. The model: at most one disk is old or empty, until that member has caught up.

## The procedure

**The other two have a quorum.** One of them removes the member and adds a learner with a new identifier. Both changes
need both of them, so both hold every write before the member discards its disk.

**No quorum.** The first supervisor stops all three members, itself first, and reads their logs. Every acknowledged write
is in two logs, one of which is intact, so the most recent log by (term, index) holds them all. That member starts with
one other voter of its configuration; Raft cannot elect a less recent log from those two. The third rejoins as above.

Each start and stop draws a new `run_id`, and each request names the one that it saw. A request that a paused supervisor
delivers late is therefore refused. An admission also names the configuration that it saw; otherwise a late one could
remove a healthy voter.

## Cases that the outline missed

| Case | Resolution |
| --- | --- |
| During a rejoin there are two voters. If one loses its disk, "the two most recent voters" do not exist. | It starts with an empty log under its old identifier. That is safe with only the complete log running beside it. |
| etcd uses a configuration only once it knows it is committed. A new voter can hold the only complete log and not know of its promotion, so it never campaigns. | The supervisor appends a state record that commits the last configuration change. Without it, `test_member_that_missed_the_commit_of_its_promotion_restarts_the_cluster` never recovers. |
| A disk rolled back to its just-initialised state looks like a first start. | Bootstrap needs no log on any of the three members, and two disks marked new. |
| A three-voter bootstrap, killed after one start, looks like two lost disks. | Bootstrap has two voters, and the third joins as a learner. |
| Two voters lack their logs. | An error. The remaining log may lag. |

## Rejected and failed

- `--force-new-cluster` on the best log. It drops entries above the stored commit index, which lags on a follower, so it
  can drop acknowledged writes. Rejected from the source; not run.
- Joining with `--initial-cluster-state existing`. Built first, and it failed at once: "incompatible with current running
  cluster", because the join asks for a cluster version that only a leader sets. It also takes its identifier from
  whichever peer answers, and a lagging peer names the removed predecessor. The supervisor now writes the three records
  of an empty log itself, which also removed a polling step.
- Waiting for the learner's client API before promotion. In 18 of 28 episodes the third member took about 6 s more.
  That equals etcd's request timeout; the likely cause is that its own first proposal reaches it inside a snapshot and
  is never seen applied. The member is now promoted when the leader finds its log current. It may still serve 6 s late.

The cost is a dependency on etcd's log format, in `raft_log.py`. It was checked against the source of 3.4.23 only.

## Evidence

`experiments/store/fault_schedules.py` runs 32 compare-and-swap counters, and checks every read against what was
acknowledged. An episode is 14 random overlapping actions: kills of a supervisor, of etcd or of everything; pauses of a
member or of its supervisor alone; kills and pauses at each protocol step; packet-filter partitions; wipes; rollbacks to
any earlier copy.

145 episodes on 13 seeds lost no write (28 of them before the change to promotion). After an episode's last fault, every
counter advanced within 4.8 s, and all three members served within 11.9 s. Three runs stopped on defects of the script,
and were repeated with the same seeds once it was fixed: it never resumed a supervisor that it had paused before its
process group existed, and it failed on two wipes in quick succession.

Negative controls. With the log order reversed, all three cases of `test_stale_and_lagging_members_form_no_quorum` fail
(a counter read 6 after 106 was acknowledged). Of three random runs of five episodes, one lost writes, one never
recovered and one passed, so the directed tests are the sharper check.

`benchmarks/store_speed.py`, with 40,000 keys on a loaded machine:

| From | To | Seconds |
| --- | --- | --- |
| Leader killed | Next commit | 0.68 to 0.81 (5 runs) |
| Leader paused | Next commit | 1.06 to 1.99 (5 runs) |
| Member started | It serves | 1.9 to 2.3 (10 runs; up to 4.5 in an earlier run) |
| All three killed and started | Next commit | 1.7 to 1.8 (3 runs) |

At 700 updates/s on 40,000 keys for 14 minutes, a member's database stayed at 72 MiB and its directory at 255 MiB from the
third minute on. etcd's resident memory moved between 357 and 465 MiB, with each snapshot of 5,000 entries.
