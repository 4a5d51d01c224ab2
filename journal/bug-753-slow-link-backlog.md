# Bug 753: a slow link builds a backlog, whose crossings are lost as observed time

## How it showed

A tester found it in the fix of bug 305. Behind a link with 70% of the stream's rate, a camera fell 24 s behind, and counted 459 of 565 crossings with full `observed_s`.

## Cause

All time in which the decoder waited for data counted as the drift of a slow clock.

## Fix

`SourceClock` measures the drift. A slow clock lengthens all intervals alike, whereas a link delays mostly the keyframes, which the median interval ignores. Any other delay is a lag, and 2 s of it end the connection, so the lost time is missing. The script's camera then reconnects every 19 s, and 93 of its 121 observed seconds are flagged; it counts 397 of 572 crossings.

A stream whose frames all have one size, such as Motion JPEG, still looks like a slow clock behind a slow link. It does so only until the link first catches up: the device then accepts no drift for the rest of its run.

Taking the median itself as the drift failed a test: 20 ms of jitter changed the period of the ticks. The mean applies if the median is within 8% of it.

## Test

`test_backlog_of_a_slow_link_ends_the_connection`, `test_slow_clock_with_jitter_stays_connected` and `test_link_that_has_caught_up_is_not_taken_for_a_slow_clock_again`

## Open

Behind a slow link, frames of one size build a backlog whose time counts as observed. The expected failure in `tests/camera/test_video_schedule.py` shows it.

Left to try: compare the times of the camera's RTCP sender reports with their arrival, or open a short second connection and compare the timestamps.
