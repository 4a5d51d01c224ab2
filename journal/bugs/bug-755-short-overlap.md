# Bug 755: a file that repeats a short segment loses its last frames

## How it showed

A tester found it. A transport stream held five segments of 1 s twice, and the last 75 of its 300 frames were `offloading_stopped`.

## Cause

The plan sorted across a step back of up to 1 s, and dropped the equal timestamps. The decoder delivers those frames, so the ticks ended first.

## Fix

A timestamp that occurs again starts a new part, which is sorted alone, as after a reset.

## Test

`test_plan_has_a_tick_for_each_frame_of_a_file_that_repeats_a_short_segment`
