# Bug 308: an orientation message moves a mask

## How it showed

One of the round's opening testers found it. With an H.264 orientation SEI, a confirmed mask left 694 boxes in 100 frames.

## Cause

Each frame was turned by its own side data, which only keyframes had.

## Fix

A source has one orientation: that of its calibration, or else of its first frame. Calibrations of format 4 store it. A live source gets it even if a connection states none. A file with another orientation is refused, because it may be an upright re-encoding, which the stored orientation would turn again.

## Test

`test_orientation_message_applies_to_every_frame_and_is_part_of_the_calibration`
