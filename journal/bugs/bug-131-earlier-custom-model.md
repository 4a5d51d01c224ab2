# Bug 131: a camera with an earlier custom model exited

**Found by** the round's opening testers. It gave no result between two steps of the upgrade.

**Cause.** `load_first_model` had no fallback for an earlier format.

**Fix.** The camera logs a warning and runs the packaged model. An earlier `model.graph_directory` is still refused by name, and must be removed before the camera restarts.

**Tests.** `tests/administration/test_earlier_records.py` fails at bbe796b. The testers' script fails before and passes after.
