# Bug 750: frames of 8K exceed a device's memory limit (open)

## How it showed

A tester found it. `serve device` took up to 980 MiB on H.264 of 7680 x 4320, against L4's 520. Frames of 4K took 388.

## Cause

The decoder's own buffers, and full-size RGB copies of 100 MB each.

## Fix

None. The plan was to resize without the RGB copies, so the decoder was measured alone first. Without any conversion, it adds 390 MiB to a process. A device takes about 270 MiB on a small stream, so removing every copy would still miss the limit. Refusing 8K would meet it, but would stop cameras that work on a board with enough memory. The manual states the need.

## Test

`test_decoding_of_8k_frames_stays_within_the_memory_limit`, an expected failure

No fix is left to try, short of refusing such frames.
