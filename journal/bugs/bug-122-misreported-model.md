# Bug 122: a restore misnamed the serving weights

**Found by** the round's opening testers. It named a version as the imported model, which had the replaced weights.

**Cause.** `models approve` logged no approval, and the message assumed that an import serves.

**Fix.** The approval is logged, and restored if its version is. The message comes from the restored store, and names an unapproved later version separately.

**Tests.** `tests/administration/test_restored_models.py` fails at bbe796b. The testers' script fails before and passes after.
