# Bug 113: a restore's charge is no upper bound

**Found by** the round's opening testers. After rollbacks, 12 rounds had run and 10 were charged.

**Cause.** The restore assumed one round per interval, planned by the present settings. An import or rollback aborts a round, and another opens in the same interval.

**Partly fixed.** Each logged import or rollback adds one round.

**Open.** A coordinator with other settings, or a hostile one, can open any number of rounds. The only bound against it is the whole training budget, which would end training at every restore. A camera that moved to a weaker profile after the backup is not covered either. No fix of these was tried.

**Tests.** `tests/administration/test_restore_bounds.py` has the fixed case, which fails at bbe796b, and an expected failure for further rounds.
