# Bug 317: the operator can compute the warp's secret (open)

## How it showed

A reading of the journal, history and manual found it. With `enroll local`, the secret derives from a key that the operator holds, and from a machine ID that cloned boards share.

## Cause

Such a board has no private random value.

## Fix

None was built. A salt in the data directory would change the warp with an empty disk. A salt beside the key would change it at every boot of a board with a read-only overlay. An observer can average over several warps, so both can be worse than the bug.

## Test

`test_operator_cannot_compute_the_secret_of_a_board_from_its_image`, an expected failure
