# Bug 785: a rotation invalidated the versions of a failed coordinator

**Found by:** a tester.

**Symptom:** After `rotate switch`, a leader with the previous key committed versions and then failed for good. After `rotate finish` they had no valid signature. In one run that included the serving version, and all 216 devices gave local results.

**Cause:** A coordinator renewed the stored signatures only at its start.

**Fix:** A coordinator with the new key renews them every 2 s, from the last record that it has seen. One that still has the previous key renews nothing, because it would undo that work at its restart.

**Second fix:** That left `rotate finish --force` before any coordinator had run with the credentials of `switch`. The command holds both keys, so it now signs the versions again itself, after it has published the step and before the authority forgets the previous key. The lagging coordinator keeps running until the store restarts, and could commit after that pass. So the command first writes a record that retires the key, and each commit compares that record. A coordinator of release 0.3 does not, so upgrade it or stop it before a forced step.

**Cost:** Two small reads every 2 s during a rotation, one read per commit, and one empty record per rotation. `rotate finish` reads every version's record once.

**Tests:** The last three in `tests/rounds/test_registry.py`, and `test_version_stays_valid_if_no_coordinator_has_run_between_switch_and_finish` in `tests/pki/test_rotation_checks.py`. That one replaces an expected failure which simulated the command.
