# Bug 747: a file that ran without budget can never be offloaded

## How it showed

A tester found it. After a run during `offloading stop`, all 795 frames were `repeated_frame`.

## Cause

The frame limit advanced although nothing was granted.

## Fix

Neither the accountant nor the device stores a limit if the grant pays for no further release. The next grant that does stores a limit at least as high. A run that is stopped while it holds a grant still reserves its frames, since it may release them.

## Test

`test_run_that_can_pay_for_no_release_reserves_no_frame_of_a_file`
