# Bug 789: `models approve` signed a withdrawn imported model again

**Found by:** a tester of the fix of bug 514.

**Symptom:** After a restore or a rollback had made a withdrawn import the latest version, `models approve` signed it without a word, and a camera offloaded with it.

**Cause:** The distance to the reference compared only coefficients, even if the reference had other base weights. Both were zero, and so was the limit.

**Fix:** A reference with other base weights counts as infinitely far.

**Cost:** A return to base weights that ever had a withdrawn approval needs the version's number.

**Test:** `test_withdrawn_base_weights_are_signed_again_only_if_their_version_is_named` in `tests/rounds/test_approval.py`.
