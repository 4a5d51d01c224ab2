# Bug 759: a message in the middle of the picture hides a cover

## How it showed

A developer confirmed a lead of bug 741. A dark screen with "VIDEO LOSS" was never `covered` from the start of a run, and with large letters not after a street either.

## Cause

The letters' tiles passed the threshold of detail.

## Fix

A picture also counts as covered if it is uniform outside two adjacent rows of tiles, and does not change. Fog and night have gradients, and any movement ends the state. None of 59 sample photographs of OpenCV and none of 60 synthetic streets met the rule, unchanged or darkened. The real cameras of [view-states.md](../view-states.md) were not run again. A black night with one row of lights can now be `covered` while nothing moves.

A message that blinked or jumped still hid a cover. A change now counts as movement only if two consecutive checks each show a picture that differs from both the previous one and the one before the latest change. None of 45 real clips is covered. Darkened to 25% and 8%, 4 and 9 of them are covered at times, as before, but for 2.2% and 5.7% of all time instead of 1.7% and 4.4%.

## Test

`test_message_in_the_middle_does_not_hide_a_cover_and_a_moving_light_is_no_message`, and the tests of blinking and jumping messages in `tests/detector/test_view_state.py`

## Open

The time of a scrolling message counts as an observed zero. The expected failure in that file shows it.

No fix is left to try. A scrolling message looks like a light that moves at night, which must be counted. Sensor noise does not tell them apart: after H.264, 99.99% of the blocks of a noisy dark picture did not change between checks.
