# Bug 745: `Detector` counts an undeclared recording as live

## How it showed

A developer found it while fixing bug 743. Images whose `timestamp_s` starts at 0 were stored as crossings of the present.

## Cause

Only an old Unix time marked a recording.

## Fix

Images with a `timestamp_s` are live only if the first one is within five minutes of `time.time()` or `time.monotonic()`. Otherwise they are a recording, with a warning that names `is_recording=False`. A live program on another clock must now pass that; until it does, its time is missing, which is no wrong count.

Comparing the timestamps' rate with the calls' was rejected: a recording of 15 frames/s passes at exactly a camera's rate. The expected failure had assumed that rule, and its replacement requires the verdict at the first image.

## Test

`test_images_on_an_unknown_clock_are_live_only_if_declared`
