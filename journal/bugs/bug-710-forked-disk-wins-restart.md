# Bug 710: one disk of a forked history replaces both current ones

**Found by** a tester of the operator's tools. After a rollback and a `reconcile`, one member returned with its disk from before the rollback. It won the next restart: a revoked camera was active again, an account was gone, and both current disks were deleted. The same happened when the operator put the current directory back on two members of three.

**Cause.** The lineage of bug 101 is etcd's cluster identifier, which a rollback keeps. The epoch is rolled back with the disks, so two histories use the same numbers, and their positions are not comparable.

**Fix.** Each restart stores its epoch, a random identifier and the position from which it started; the latest 1,024 are kept. A disk has forked if it went beyond such a position, or has another identifier for an epoch. The disk with the latest `reconcile`, and then with the highest position, is the reference. A disk that has forked from it is set aside, and counts as the one lost disk. If both others have, they outvote the reference, unless it is of a later `reconcile`; then the first member exits.

**The same mistake elsewhere.** A member that rejoined a running, closed store discarded its disk, even if the operator had just put the current one back. It now keeps that data in `replaced-TIME/`.

**A regression.** A tester killed two members during a second `reconcile`, while the third was down. A reconcile deletes the restore version for a while, so the lagging disk became the reference, and the restart was refused. An incomplete disk now counts as having the latest version.

**Cost.** One hidden key, and one copy of its data for each rejoin of a member while the store is closed. A fork that release 0.3 started is recognised only by its `reconcile`.

**Tests.** `test_current_disks_outlast_a_rolled_back_one` in `tests/store/test_etcd_recovery.py`, and the forks in `tests/store/test_restart_plan.py`. An expected failure there shows the fork of release 0.3, which is open.

That fork gives the same three reports as a current disk beside a lagging one and an old one, where the first must win. A prototype refused to restart from a disk whose epoch is above both others and has no recorded start. It prevented the loss, but also stopped the store in the second case, which `docs/storage.md` promises to survive, and failed a case of `test_outvoted_disk_is_set_aside`.

No fix is left to try: release 0.3 stored nothing that tells the two histories apart.
