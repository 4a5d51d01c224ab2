# Bug 792: a failed `approve --withdraw-earlier` did not say that nothing was withdrawn

**Found by:** a tester, as a lead.

**Symptom:** If `--watch` approved a later version during the measurement, the command failed with an error about version numbers alone.

**Cause:** The withdrawal follows the approval, and no message mentioned it.

**Fix:** After any refusal or error of that approval, the command says that no approval was withdrawn, and to stop `--watch` first.

**Test:** `test_withdrawal_that_another_approval_overtakes_says_that_nothing_was_withdrawn` in `tests/rounds/test_models.py`.
