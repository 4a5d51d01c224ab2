# Bug 121: listings timed out after the restore of an old backup

**Found by** the round's opening testers. `models list` and `privacy-report` got no answer within 3 s.

**Cause.** The registry crossed the skipped numbers with one scan per 1,000.

**Fix.** It reads one page of the keys above the first version.

**Tests.** `tests/administration/test_restore_sequences.py` restores a backup of ten years, and fails at bbe796b. The testers' script fails before and passes after.
