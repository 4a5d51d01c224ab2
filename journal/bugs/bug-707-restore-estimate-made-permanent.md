# Bug 707: a camera made the charge of a mistaken restore permanent

**Found by** a tester of the fix of bug 113, which caused it. After the restore of a 30-day-old backup and then of the hourly one, the spend rose from 2.5 million back to 3.9 billion at the camera's first request.

**Cause.** The device recorded its account's whole spend, which includes a restore's estimate.

**Fix.** An account keeps the estimated part of each spend (`estimated_spends`, optional), and the device is told only the rest. What it reports later first confirms the estimate, and raises the spend only beyond that. An accountant of 0.3 drops the field, which errs towards the higher spend.

**Test.** `test_device_does_not_carry_the_estimate_of_one_restore_into_the_next` in `tests/administration/test_restore_bounds.py`.
