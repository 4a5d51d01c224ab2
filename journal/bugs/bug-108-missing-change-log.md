# Bug 108: a restore ran without some operators' logs

**Found by** the round's opening testers. A camera that a second operator had revoked offloaded again.

**Cause.** Only operators with an entry under `actions/`, other than a restore, needed a log.

**Fix.** Every operator needs one who appears in any log, or who was certified and not revoked before the backup. An operator without a logged action needs an empty file, unless its key is on the restoring machine, where its log would be too.

**Cost.** One empty file for each remote operator who has never acted. A copy of a log that is merely outdated still goes unnoticed.

**Tests.** `tests/administration/test_logged_changes.py` fails at bbe796b. The testers' script fails before and passes after.
