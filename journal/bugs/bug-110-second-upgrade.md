# Bug 110: a second upgrade dropped revocations

**Found by** the round's opening testers. A revocation and a stop made after a return to 0.2 were gone.

**Cause.** The first upgrade's signed statement stayed on the hosts' disks, and outranked the unsigned records of 0.2.

**Fix.** `fleet publish` lists unsigned records that the statement lacks, and signs the union. Until then every other change of the statement is refused, including the first `budget open`, and the store refuses the revoked keys. `models create-key` reuses the first upgrade's key. A silent union was rejected, because a compromised store could have any revocation signed.

**Cost.** Until `fleet publish`, servers other than the store apply the old statement.

**Tests.** `tests/administration/test_earlier_records.py` fails at bbe796b. The testers' script fails before and passes after.
