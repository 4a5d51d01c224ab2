# Bug 741: a date overlay hides a cover

## How it showed

A tester found it. After a restart, a covered camera that draws its date counted an unflagged 0.

## Cause

A run starts without a usual level of detail, and text in 3% of the tiles passed the lowest threshold.

## Fix

The measure of detail leaves out the first and last rows of tiles, unless masks leave fewer than ten others. Storing the usual level would not have helped a camera that starts covered, or fades slowly. Leaving out the two most detailed rows, wherever they are, risks taking a foggy horizon for a cover. None of 60 synthetic views by day, night and rain, and none of 59 sample photographs of OpenCV, counts as covered with the change; the real cameras of `view-states.md` were not run again. Text in the middle of the picture still hides a cover after a restart.

## Test

`test_date_overlay_does_not_hide_a_cover_at_the_start_or_after_a_slow_fade`
