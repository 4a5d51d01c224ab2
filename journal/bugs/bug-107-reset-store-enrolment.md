# Bug 107: a reset store accepted enrolments

**Found by** the round's opening testers. An exhausted camera was enrolled again before the restore, and got a full budget.

**Cause.** Operators' commands ran against the empty store, and the restore took the larger of two budgets.

**Fix.** Commands refuse an incomplete store. Each of an operator's transactions also compares the revision of `store/complete`, so a command that overlaps a reconcile changes nothing. A repeated enrolment raises no existing budget. Plain log entries remain allowed, because `enroll operator` may have to precede the restore. A check in the store's service was rejected: its state is cached for a second.

**Cost.** A transaction holds 30 accounts instead of 31. A revocation or stop waits for the end of the restore.

**Tests.** `tests/administration/test_restore_sequences.py` fails at bbe796b. The testers' script fails before and passes after.
