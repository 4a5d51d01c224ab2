# Bug 119: coordinators exited after a restore

**Found by** the round's opening testers. Each start ended with `the registry has no version 2`.

**Cause.** A logged rollback named a base version whose import was in a lost log. The coordinator read that record only to recognise the packaged model of an earlier release.

**Fix.** An absent base is no such model. The rollback has its own weights, so it serves.

**Tests.** `tests/administration/test_restored_models.py` fails at bbe796b. The testers' script passes.
