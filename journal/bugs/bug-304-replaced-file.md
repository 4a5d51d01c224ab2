# Bug 304: a file that is replaced during the start is released twice

## How it showed

One of the round's opening testers found it. A rename over the path while `detect` came online had 99 of 100 frames offloaded by two runs.

## Cause

The digest and the decoder opened the path at different times.

## Fix

The decoder checks the identity of its own open file before its first frame, and again whenever the first 64 KiB change, as after `cp`. If no frame was used yet, the command starts once more with the new file; otherwise it exits with status 1. Holding one descriptor from the start would have covered a rename, but no overwrite. It costs one cached read of 64 KiB per frame of a file.

## Test

`test_file_that_is_replaced_during_the_start_is_not_released_as_the_old_one` and `test_file_may_grow_and_be_renamed_while_it_is_read_but_not_overwritten`
