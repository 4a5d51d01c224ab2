# Bug 113: a restore's charge is no upper bound

**Found by** the round's opening testers. After rollbacks, 12 rounds had run and 10 were charged.

**Cause.** The restore assumed one round per interval, planned by the present settings. An import or rollback aborts a round, and another opens in the same interval.

**Partly fixed.** Each logged import or rollback adds one round.

**The device's record.** Each receipt and grant now comes with the account's spend. The device stores the highest under a keyed digest (`device/spend_record.py`) and sends it with its next request, and the accountant raises an account that shows less. That covers any coordinator and any profile, without a larger charge at the restore. A camera also obeys its enrolled profile (bug 307), whose changes are logged. The fields are optional, so no protocol version changes. The cost is one more synchronised write on the device per grant and per upload.

**Rejected.** The accountants could limit each account's rate of charges, so that the restore's bound holds against any coordinator. That limit would need the fleet's largest budget and a wall clock, and would refuse honest rounds after every abort.

**Open.** If the device's disk is lost as well, nothing records the further rounds. The only bound then is the whole training budget, which would end training at every restore. No other fix is left to try.

**Tests.** `test_charge_that_the_store_has_lost_is_repeated_by_the_device` in `tests/device/test_trainer.py`. `tests/administration/test_restore_bounds.py` has the case of the rollbacks, and an expected failure for a device without its record.
