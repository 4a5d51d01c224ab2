# Bug 981: a decoder's backlog shows in the changes of the period

**Found by** a developer, from a lead about the fix of bug 874, on a mock clock.

- A new period began when the deciding frame had been decoded. The ticks showed that frame's backlog, of up to 2 s, to 20 ms and outside any epsilon.
- A camera that stamps 15 frames/s and delivers 12.7 had its period shortened for 7 s, whenever three frames took 100 ms each.

**Cause.** The new schedule counted from the frame's submission, and replaced the old one at once. `SourceClock` counts an interval in which the decoder did not wait as 0, so a backlog read as a faster clock.

**Fix.** The new period begins 2.5 s after the frame's arrival, as the window's least delayed frame predicts it, and the link keeps the old ticks until then. The clock's ratio for the ticks rises only with two successive windows, and falls only by the time between two frames for which the decoder has waited.

A first version also let one window raise that ratio. With the fix of bug 980, link stalls of up to 0.3 s then changed an exact camera's period up to 16 times in 30 minutes. The final one made no change in 14 such runs, and the former code four. A slow clock behind such stalls had a period that was over 3% wrong for 0 to 98% of the time, and now for 0 to 59%; one of those 14 runs became worse, from 11% to 27%.

**Cost.** A change of rate is followed 2.5 s later. A rise from 7.5 to 15 frames/s leaves about 40 frames without a tick, against 24.

**Test.** `test_backlog_of_the_decoder_does_not_move_a_change_of_the_period` and `test_backlog_of_the_decoder_does_not_change_the_period_of_a_slow_clock` fail without the fix.

**What remains** is part of [bug 315](bug-315-timing-outside-epsilon.md). The first tick after a start or a pause follows that frame's decoding. A backlog that fills a whole window can move the change by about a period, or postpone the first measurement of a slow clock. A slow link delays every arrival.
