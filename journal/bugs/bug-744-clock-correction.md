# Bug 744: MQTT keeps a board's wrong boot time

## How it showed

A tester found it. `timestamp_ms` stayed 21,600 s behind after the clock was corrected.

## Cause

The link process read the wall clock once.

## Fix

A live source's headers follow a step of over 5 s, which ends the edge's tracks once. The token bucket keeps the monotonic time, since a step back would starve it.

## Test

`test_header_follows_a_corrected_wall_clock_and_the_token_bucket_does_not`
