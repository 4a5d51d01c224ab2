# Mixed etcd versions, a full database, and an unreadable disk

## One member on 3.5, two on 3.4

**Problem.** After all three restart, the most recent disk starts a cluster of one member. If that runs 3.5, etcd raises the cluster
version at once, and no 3.4 member can join.

| Option | Verdict |
| --- | --- |
| Prefer the oldest version among equal disks | Not enough: under load the leader's disk is ahead, and after a lost disk it may be the only current one. |
| Restart two members with their old Raft configuration | Safe by argument, but a second recovery path, which depends on both having the same configuration. Not built. |
| Copy the most recent disk to a member with the oldest version, and start from there | Chosen, with the first. The proof is unchanged, because the copy is that disk. |

etcd's upgrade guide says that a mixed cluster works with the lowest common version. The test confirms that 3.4.23 starts from the
files of a 3.5.16 member of such a cluster, also when those are the only copy of the last writes.

## The quota

**Problem.** The store reads through write transactions (dependency-assumptions.md), which etcd refuses past its quota. 3.5.16 does
not count nested transactions, so nothing failed until a restart wrote its epoch.

A higher quota only moves the failure. etcd's source turns the quota off for a negative value, so the supervisor now does that, and
refuses other roles' writes itself above `store.quota_mib`. It measures the pages in use, not the file, so compaction alone ends the
refusal. A start clears an alarm that an earlier release left. A wrong guess in the test: 200 large nested writes raised no alarm on
3.5.16, exactly as reported, and it needed a deletion, to which the store adds a plain write.

## The order of upgrades

etcd's issue 19557 affects 3.5.1 to 3.5.19, and names 3.5.20 as the fix. Issue 20793 then found that a snapshot from an old member
spreads the fault, and the current guide for 3.6 asks for 3.5.26 on every member; that for 3.7 asks for 3.6.11. So each member
records the version with which it served, and checks its peers' too. Neither Debian nor conda-forge has 3.6, so the refusal is tested
with a script that prints a version, and 3.6 itself has never run. A member of an earlier release has no recorded version.

## A disk on which `--force-new-cluster` panics

Pull request 22688 could not be read, so the handling covers any failure of the inspection, and the test deletes the database file.
Counting such a disk as lost automatically was rejected: with another member on an old copy, that would lose writes in silence. The
cause now appears in `status`, and `dpsplit store rejoin` states that condition, asks, and keeps the data.
