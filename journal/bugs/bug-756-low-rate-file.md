# Bug 756: `serve device FILE --fps 1` offloads only its first frame

## How it showed

A tester found it. With healthy servers, 25 of 26 frames were `budget_unavailable`.

## Cause

A run reserved 20 times its rate in frame indexes, but each tick advanced the index by 30. Since the fix of bug 312, a service does not wait for a reservation.

## Fix

The reservation covers the indexes that 20 s of ticks span in the file's plan. That left 2 of 26 frames without budget: a lead of 12 ticks held so many unsent releases that the grant could not be renewed. The lead is now 3 s, unless the board needs more.

## Test

`test_file_reserves_twenty_seconds_ahead_at_a_low_rate` and `test_service_at_a_low_rate_can_renew_while_its_releases_wait_for_their_ticks`
