# Bug 111: a second restore lowered versions and incarnations

**Found by** the round's opening testers. Version 167 was followed by 80, and the first camera closed the store.

**Cause.** Numbers were skipped by the backup's own age.

**Fix.** A restore continues from the count of seconds since 2025, or from a known restore's first version plus the time since, whichever is higher. Incarnations continue from 10,000 times that.

The first attempt kept the skip by age as a further bound. The random sequence failed at the restore after a reconcile, with and without logs. Adding an age to a number that already follows the clock takes it ahead of the clock, so the age now applies only to a number that is already ahead.

**Cost.** A version has eight digits after a restore. Each restore adds a margin of 60, so one without any log, within minutes of others, can still repeat a number.

**Tests.** `tests/administration/test_restore_sequences.py` has a random sequence of restores and reconciles, and a fast clock. Both fail at bbe796b, as do the testers' two scripts, which now pass.
