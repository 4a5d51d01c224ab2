# Bug 305: a camera with a slow clock is disconnected every 14 s

## How it showed

One of the round's opening testers found it. A camera that stamps 25 frames/s and delivers 21 counted 504 of 662 crossings, with 10 reconnections.

## Cause

`LiveSchedule` compared the delay with its minimum since the start of the connection, and took drift for a backlog. `Pacing` measured the period in the same slow timestamps, so a sixth of the ticks had no frame.

## Fix

The delay may grow at the rate of the camera's clock. The first fix allowed all the time in which the decoder waited for data, and so hid a slow link ([bug 753](bug-753-slow-link-backlog.md)).

The script then counted 641 crossings against 669 of the exact camera, and in another run 670 against 653. The difference is the noise between two cameras.

If two successive windows of 3 s show a slow clock, the period grows by that ratio, rounded down to a power of 1.02 so that it shows no single arrival time. Rescaling the timestamps was rejected: whoever delays the link could then obtain more releases per second of video.

## Test

`test_growing_delay_is_a_backlog_only_if_the_decoder_does_not_wait_for_the_source` and `test_live_period_follows_a_slow_clock_and_shows_no_arrival_time`
