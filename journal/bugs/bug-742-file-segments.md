# Bug 742: overlapping or added segments are released twice

## How it showed

A tester found it. A file with one segment twice had 100 pictures offloaded twice. A file whose missing 40 s were added later had 200.

## Cause

A frame's identity was its position among the decoded frames.

## Fix

After a step back in time, a frame with a known picture and timestamp releases decoys only. The stored frame limit includes the frames that would fit into the gaps before it. That costs availability: a second run of a file with gaps skips as many unreleased frames. Subtracting the gaps again was rejected, because a copy whose remuxing closed the gaps would then leave the original's frames unprotected. A segment that is inserted where the timestamps have no gap belongs to bug 314.

## Test

`test_segment_that_a_file_holds_twice_is_repeated_and_another_with_its_timestamps_is_not` and `test_segment_that_is_added_later_moves_no_released_frame_above_the_limit`
