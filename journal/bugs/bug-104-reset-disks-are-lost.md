# Bug 104: a stale disk served beside two reset ones

**Found by** the round's opening testers. After `reset-store` on two members, the third started, and the store served without its latest writes.

**Cause.** `plan_restart` never counted a disk in the phase `new` as lost.

**Fix.** A reset disk is lost unless the surviving data itself awaits a restore. A disk as `init` wrote it had the same flaw, and is lost once the surviving data has served. Counting every new disk as lost was rejected, because a kill during a first start leaves one disk with data and two new ones.

**Tests.** `test_stale_disk_beside_two_reset_ones_is_an_error` in `tests/store/test_etcd_recovery.py` fails at bbe796b, and `tests/store/test_restart_plan.py` has the combinations. The testers' script fails before and passes after.
