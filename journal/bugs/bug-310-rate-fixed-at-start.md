# Bug 310: a camera stays at the rate of its start

## How it showed

One of the round's opening testers found it. A service that started at 3 frames/s gave 3 results/s a minute after the camera rose to 15.

## Cause

The first probe capped the schedule for the life of the process.

## Fix

`LiveSchedule` raises its rate after two faster windows of 5 s, by timestamps alone, and the pipeline begins a new run on the same connection and outputs. Each rise forfeits one grant. Declaring `fleet.fps` for every camera was rejected: the edge sizes its smoother and its thresholds by the declared rate.

## Test

`test_rate_rises_once_with_the_source_up_to_the_maximum` and `test_live_camera_that_becomes_faster_gets_a_run_at_its_new_rate`
