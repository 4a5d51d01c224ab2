# Bug 759: a message in the middle of the picture hides a cover

## How it showed

A developer confirmed a lead of bug 741. A dark screen with "VIDEO LOSS" was never `covered` from the start of a run, and with large letters not after a street either.

## Cause

The letters' tiles passed the threshold of detail.

## Fix

A picture also counts as covered if it is uniform outside two adjacent rows of tiles, and does not change. Fog and night have gradients, and any movement ends the state. None of 59 sample photographs of OpenCV and none of 60 synthetic streets met the rule, unchanged or darkened. The real cameras of [view-states.md](view-states.md) were not run again. A black night with one row of lights can now be `covered` while nothing moves. A message that moves or blinks still hides a cover.

## Test

`test_message_in_the_middle_does_not_hide_a_cover_and_a_moving_light_is_no_message`

## Open

The time of a blinking or moving message counts as an observed zero. The expected failure in `tests/detector/test_view_state.py` shows it.

Left to try: a rule for two pictures that alternate. A moving message looks like a light at night.
