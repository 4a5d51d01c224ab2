# Bug 518: rounds that must abort, zero updates, and rounds without labels (partly fixed)

**Found by:** a reading of the journal and the manual.

**Symptom:** While rounds kept aborting, the devices that did upload paid for every one. A zero update counts towards the 200 devices. Rounds without labels lowered the replies' mAP50 in synthetic fog from 0.86 to 0.84.

**Cause:** The leader opened a round in every interval, whatever the earlier outcomes. A device whose gradient fails sends zero, so that sending does not depend on its frames.

**Fix:** After three consecutive aborts, the next round waits one interval, and that delay doubles up to 32 intervals. If uploads were missing, 200 devices that have not missed an invitation end the delay. So does any new fleet statement, as of `rounds resume`. `status` exits 1 meanwhile. By calculation, a day of aborts costs 11 charges instead of 144, and each later day 4.4.

**Alternatives and limits:** A refund would break the rule that nothing is refunded: the upload has left the device. The count of aborts is in the leader's memory, so a failover permits three more rounds.

**Cost:** After a long fault that aborts rounds, training resumes up to 32 intervals late, unless an operator runs `rounds resume`.

**Open:** No server can exclude a zero update without learning that a gradient failed or was late, which depends on the frames. The sum's noise does not depend on it, so only learning is affected. The loss without labels is bounded by the approver's `--max-loss`.

**Attempt: a noised count.** One more coordinate of the sum counts the nonzero updates, and the round aborts if that count is three deviations below 200. `experiments/federated/count_gradients.py` runs the production mechanism, with 200 uploads and 10,000 trials per cell. Each cell is the percentage of aborts with 0, 100, 150 and 199 gradients. With 200, about 0.1% abort too.

| Noise multiplier | The count takes 5% of each gradient's length | It takes 29% |
| --- | --- | --- |
| 2.83, the first round's | 100; 100; 77; 0.2 | 100; 100; 100; 0.2 |
| 8, after 230 uploads | 99; 36; 5; 0.1 | 100; 100; 53; 0.1 |
| 16, after 600 | 36; 5; 1; 0.1 | 100; 54; 7; 0.2 |
| 64 | 1; 0.5; 0.3; 0.1 | 7; 1; 0.6; 0.1 |

So the count finds only a failure of much of the fleet, and in a fleet that is near the minimum of 200, only in its first days. It would shorten every healthy gradient, and cameras of release 0.3 would refuse the longer vector. It was not applied.

**Attempt: other teachers.** `experiments/federated/compare_teachers.py` runs ten rounds of 600 devices in fog, with the same noise for each row, and scores the device on 96 other clips. Each row is one run.

| Labels | mAP50 | Mean IoU of an object's best box |
| --- | --- | --- |
| No round | 0.882 | 0.756 |
| The product's teacher | 0.890 | 0.730 |
| It sees the frames with their contrast stretched | 0.896 | 0.733 |
| It keeps the boxes that the mirrored frame confirms | 0.889 | 0.729 |
| True labels | 0.896 | 0.753 |
| No gradient, only the noise | 0.887 | 0.744 |

The device's mAP50 does not fall. Its boxes become less exact, which probably explains the replies' loss. The noise alone causes two fifths of that, and only true labels make up for it.

**Tests:** In `tests/rounds/test_rounds.py`, `test_no_device_is_invited_after_three_rounds_had_the_same_few_uploads`, the two `test_delay_*` tests, and the expected failure `test_round_without_any_gradient_commits_no_version`. In `tests/rounds/test_learning.py`, the expected failure `test_rounds_without_labels_keep_the_boxes_exact_in_fog`.

**No fix is left to try.** A rule that tells 199 gradients from 200 reveals one device's outcome, which the round's privacy forbids. A teacher that is more exact than the camera's own network would be a second, larger model on each camera, which is a new feature.
