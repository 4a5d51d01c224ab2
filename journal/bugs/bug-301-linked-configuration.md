# Bug 301: a linked configuration drops the masks

## How it showed

One of the round's opening testers found it. With `--config` naming a symbolic link, a mask of the whole picture left 1,134 boxes in 100 frames.

## Cause

`load_settings` resolved the link, and `get_deployment_directory` did not.

## Fix

`get_deployment_directory` resolves it, so `authority/`, `approval/` and `logs/` follow too. Resolving alone would have dropped the masks of a user whose calibration is beside the link, where release 0.3 read it. `find_calibration` therefore reads both directories, and refuses two different files.

## Test

`test_masks_apply_beside_a_linked_configuration_or_its_target`
