# Bug 312: `serve device FILE` does not keep real time

## How it showed

One of the round's opening testers found it. A file of 60 s with a variable rate took 17 s, and a dead edge left 8.8 s without a result.

## Cause

All ticks had the period of the peak rate, and a service waited for capacity as `detect` does.

## Fix

A service's ticks follow the file's timestamps. It waits only before its first tick, for at most 2 s, so that a healthy start loses no crossing.

## Test

`test_service_plays_a_variable_rate_in_real_time` and `test_service_does_not_wait_for_a_lost_edge`
