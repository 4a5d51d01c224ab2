# Bug 753: a slow link builds a backlog, whose crossings are lost as observed time

## How it showed

A tester found it in the fix of bug 305. Behind a link with 70% of the stream's rate, a camera fell 24 s behind, and counted 459 of 565 crossings with full `observed_s`.

## Cause

All time in which the decoder waited for data counted as the drift of a slow clock.

## Fix

`SourceClock` measures the drift. A slow clock lengthens all intervals alike, whereas a link delays mostly the keyframes, which the median interval ignores. Any other delay is a lag, and 2 s of it end the connection, so the lost time is missing. The script's camera then reconnects every 19 s, and 93 of its 121 observed seconds are flagged; it counts 397 of 572 crossings.

A stream whose frames all have one size, such as Motion JPEG, looks like a slow clock behind a slow link. The device accepts no more drift once the link has caught up, or once the camera's RTCP sender reports are 2 s late too. A camera that sent only keyframes through 70% of their rate had 221 of 302 crossings, with 7 of 71 observed seconds flagged. With the reports it reconnects every few seconds, and has 128 crossings, with 44 of 54 seconds flagged. A camera with a slow RTP clock stayed connected.

Taking the median itself as the drift failed a test: 20 ms of jitter changed the period of the ticks. The mean applies if the median is within 8% of it.

## Test

`test_backlog_of_a_slow_link_ends_the_connection`, `test_slow_clock_with_jitter_stays_connected`, `test_link_that_has_caught_up_is_not_taken_for_a_slow_clock_again` and `test_sender_reports_tell_a_backlog_of_frames_of_one_size_from_a_slow_clock`

## Open

Frames of one size still build a backlog that counts as observed, if the camera sends no reports, or stamps them only after its queue. The expected failure in `tests/camera/test_video_schedule.py` shows it.

No fix is left to try. Such a camera's bytes arrive exactly as those of a slow clock do, and refusing both would bring back bug 305. A second connection has its own random base of RTP timestamps, so it gives nothing to compare, and it would halve the link.
