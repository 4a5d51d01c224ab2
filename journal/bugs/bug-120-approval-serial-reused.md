# Bug 120: an approval's serial number was used again

**Found by** the round's opening testers. With the store and the key directory both from copies, a camera refused the next approval.

**Cause.** A restore skipped no serial numbers, and did not repeat `models approve`.

**Fix.** After a restore, a serial number is at least the version's number, which follows the clock (bug 111). Only versions below 2^32 count, so that a server cannot use the numbers up. Logged approvals are restored too (bug 122).

**Cost.** Serial numbers have eight digits after a restore.

**Tests.** `tests/administration/test_restored_models.py` fails at bbe796b. The testers' script passes.
