# Bug 844: the audit merged videos with one file name

**Found by** one of the round's opening testers, as a lead. `audit --video north/street.mkv --video south/street.mkv` pooled both in one row, under one camera's secret.

**Cause.** A scenario was named by its file's stem.

**Fix.** If two videos share a stem, scenarios are named by their paths.

**Test.** `test_videos_with_one_file_name_are_separate_scenarios` in `tests/audit/test_attacks.py` fails without the fix.
