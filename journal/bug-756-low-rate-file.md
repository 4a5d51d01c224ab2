# Bug 756: `serve device FILE --fps 1` offloads only its first frame

## How it showed

A tester found it. With healthy servers, 25 of 26 frames were `budget_unavailable`.

## Cause

A run reserved 20 times its rate in frame indexes, but each tick advanced the index by 30. Since the fix of bug 312, a service does not wait for a reservation.

## Fix

The reservation covers the indexes that 20 s of ticks span in the file's plan.

## Test

`test_file_reserves_twenty_seconds_ahead_at_a_low_rate`
