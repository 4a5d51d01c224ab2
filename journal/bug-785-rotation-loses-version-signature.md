# Bug 785: a rotation invalidated the versions of a failed coordinator

**Found by:** a tester.

**Symptom:** After `rotate switch`, a leader with the previous key committed versions and then failed for good. After `rotate finish` they had no valid signature. In one run that included the serving version, and all 216 devices gave local results.

**Cause:** A coordinator renewed the stored signatures only at its start.

**Fix:** A coordinator with the new key renews them every 2 s, from the last record that it has seen. One that still has the previous key renews nothing, because it would undo that work at its restart.

**Limits:** `rotate finish --force` before any coordinator has run with the credentials of `switch` still invalidates the versions. Its prompt names those coordinators.

**Cost:** Two small reads every 2 s during a rotation.

**Tests:** The last two in `tests/rounds/test_registry.py`.

**Open.** That forced step breaks the promise that versions stay valid. The expected failure in `tests/rounds/test_registry.py` shows it.

**Left to try:** `rotate finish` signs the versions again itself, before it retires the key.
