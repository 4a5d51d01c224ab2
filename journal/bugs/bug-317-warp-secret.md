# Bug 317: the operator can compute the warp's secret (open in part)

## How it showed

A reading of the journal, history and manual found it. With `enroll local`, the secret derived from a key that the operator holds, and from a machine ID that cloned boards share.

## Cause

Such a board had no private random value.

## Fix

A device whose key was generated elsewhere draws a salt at its first start, and keeps it beside the key. The salt lasts as long as the key's file, so an empty data directory keeps the warp. The unit may write to that directory.

An observer can average over several warps, so a salt must not be renewed. One in the data directory was rejected for that reason, and a damaged one is an error. On an overlay, in memory or in a read-only directory, none is drawn: the secret stays as it was, and the device logs that it needs `enroll request`. The bug remains on those boards, since they can keep no secret that their image lacks.

Each such camera gets a new warp once, at the upgrade. Keys from `enroll request` are unaffected.

## Test

`test_operator_cannot_compute_the_secret_of_a_board_from_its_image`, `test_damaged_salt_is_never_replaced` and `test_board_that_forgets_its_files_keeps_one_secret_and_warns`. The expected failure is `test_operator_cannot_compute_the_secret_of_a_read_only_board`.

No fix is left to try for those boards, except enrolling them with `enroll request`.
