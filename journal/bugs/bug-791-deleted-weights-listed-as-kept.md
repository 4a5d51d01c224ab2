# Bug 791: `models list` said `kept` for weights that a coordinator of 0.3 had deleted

**Found by:** a tester of the fix of bug 517, which caused it.

**Symptom:** An upgraded coordinator committed a version, and one of 0.3 deleted its file 16 versions later. The list said `kept`, and the export failed.

**Cause:** The list trusted a flag that was set at the commit, which release 0.3 ignores.

**Fix:** The flag is gone. An empty key records each complete delta, and the list reads the weights of any expired version without one.

**Cost:** One more key per version. A coordinator of 0.3 still deletes weights for as long as it commits.

**Test:** `test_weights_that_an_earlier_release_deleted_are_listed_so_and_cannot_serve` in `tests/rounds/test_registry.py`.
