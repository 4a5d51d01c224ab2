# Bug 704: a restore charged no round after a `rounds resume` whose reply was lost

**Found by** a tester. The training spend of 215 of 215 devices fell from rho 0.303 to 0. The same tester saw a camera spend a raise twice, 1,800 of 1,000. The fix of bug 127 caused both.

**Cause.** A restore leaves out an unconfirmed resume or raise, and computed its charge from the remaining changes. That is safe for the switch, but not for the charge. The operator's repeat had exited 0 without confirming anything, because it found nothing to change.

**Fix.** The charge counts every change that may have committed: for the pause, the profile and the training budget. Each command also confirms the unconfirmed changes at the end of its own log that the store holds.

**Tests.** `test_unconfirmed_resume_and_raise_count_for_the_training_charge` in `tests/administration/test_restore_bounds.py`, and `test_repeat_confirms_a_raise_whose_reply_was_lost` in `test_logged_changes.py`.

**A gap in that fix.** Another tester interrupted a raise of 3,000 devices and repeated it, and a restore then left out 540. Batches commit concurrently, and any confirmation had hidden every earlier change. A change now waits for its own confirmation, within the log's last 16 MiB. `test_repeat_confirms_a_batch_that_precedes_another_batchs_confirmation` shows it.
