# Bug 752: a constant picture after a reconnection counts as an observed zero

## How it showed

A tester found it in the fix of bug 303. A black picture that an earlier connection had shown was `repeated_frame` in 1,600 of 1,600 frames, with full `observed_s` and no `covered` alert.

## Cause

Each black keyframe matched the history again, so the search never ended. A repeated frame released the empty list, which an edge takes for an empty street.

## Fix

An entry of the history matches once per connection, except in a recording of a stated duration. A constant picture therefore loses one keyframe interval. A repeated live frame is a missed tick, so its time is missing.

A cursor that only advances through the history was rejected: a black frame would move it past frames that the replay has yet to deliver.

## Test

`test_constant_picture_of_an_earlier_connection_is_repeated_for_one_keyframe_interval` and `test_repeated_live_frame_keeps_its_tick_and_releases_no_cell`
