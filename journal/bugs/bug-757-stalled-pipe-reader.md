# Bug 757: a pipe's stalled reader blocks SIGTERM

## How it showed

A developer found it by reading the fix of bug 749. Once the pipe of `--output` was full, the device ignored SIGTERM.

## Cause

The stop waited for the output thread, which was in a blocking write.

## Fix

Writes poll, and end when the file is closed. A stopped device waits 5 s for its output, and then drops the remaining lines. A slow reader of a running device still loses none.

## Test

`test_reader_that_stalls_does_not_block_a_stop`
