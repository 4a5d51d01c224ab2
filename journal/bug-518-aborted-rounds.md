# Bug 518: rounds that must abort, zero updates, and rounds without labels (partly fixed)

**Found by:** a reading of the journal and the manual.

**Symptom:** While rounds kept aborting, the devices that did upload paid for every one. A zero update counts towards the 200 devices. Rounds without labels lowered the replies' mAP50 in synthetic fog from 0.86 to 0.84.

**Cause:** The leader opened a round in every interval, whatever the earlier outcomes. A device whose gradient fails sends zero, so that sending does not depend on its frames.

**Fix:** After three consecutive aborts, the next round waits one interval, and that delay doubles up to 32 intervals. If uploads were missing, 200 devices that have not missed an invitation end the delay. So does any new fleet statement, as of `rounds resume`. `status` exits 1 meanwhile. By calculation, a day of aborts costs 11 charges instead of 144, and each later day 4.4.

**Alternatives and limits:** A refund would break the rule that nothing is refunded: the upload has left the device. The count of aborts is in the leader's memory, so a failover permits three more rounds.

**Cost:** After a long fault that aborts rounds, training resumes up to 32 intervals late, unless an operator runs `rounds resume`.

**Open:** No server can exclude a zero update without learning that a gradient failed or was late, which depends on the frames. The sum's noise does not depend on it, so only learning is affected. The loss without labels is bounded by the approver's `--max-loss`, and no better teacher was tried.

**Tests:** In `tests/rounds/test_rounds.py`, `test_no_device_is_invited_after_three_rounds_had_the_same_few_uploads`, the two `test_delay_*` tests, and the expected failure `test_round_without_any_gradient_commits_no_version`.

**Left to try:** a noised count of the nonzero updates as one more coordinate of the sum, and a better teacher.
