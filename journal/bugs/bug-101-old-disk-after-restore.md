# Bug 101: a disk from before a restore replaced two current ones

**Found by** the round's opening testers. After a restore, all members restarted and one had an earlier disk. The spend fell to 0, a revoked account was active, and both current disks were deleted.

**Cause.** A restore starts the epoch at 0 again, and `plan_restart` compared the positions of two unrelated stores.

**Fix.** Each inspection reads the disk's lineage: etcd's cluster identifier, and the model version of its latest restore. Positions are compared only within the store that two disks hold. The third disk moves to `replaced-TIME/` before anything starts. If no two disks agree, or the lone one has the later restore, nothing changes and the error describes all three.

| Option | Outcome |
| --- | --- |
| A lineage in `member.json` or in a new key | Rejected: disks that release 0.3 wrote lack it, and those are the old disks. |
| An epoch that starts from the clock | Rejected: it trusts a clock, and leaves stores that were already restored exposed. |
| The restore's version alone | Rejected: it is absent during a restore, and release 0.3 could lower it (bug 111). It only vetoes. |
| etcd's cluster identifier | Chosen. Every empty cluster already had a random token, and `--force-new-cluster` keeps the identifier. No format changes. |

**Cost.** One current disk, one foreign disk and a third that was rejoining need `store rejoin` on the foreign one.

**Tests.** `test_disk_from_before_a_restore_is_set_aside` in `tests/store/test_etcd_recovery.py` fails at bbe796b. `tests/store/test_restart_plan.py` has the combinations. The testers' script fails before and passes after.
