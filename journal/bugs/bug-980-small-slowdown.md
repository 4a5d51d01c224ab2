# Bug 980: the ticks do not follow a small slowdown

**Found by** a developer, from a lead about the fix of bug 874. On a mock clock, a source that fell from 15 to 14.2, from 5 to 4.3 or from 2 to 1.8 frames/s kept its former period. Its empty ticks were charged, and its frames passed through every phase.

**Cause.** A longer period needed three gaps in one window, and an even slowdown of that size leaves at most two.

**Fix.** The period also follows if it is 5% longer without the window's two longest intervals, which two stalls cannot cause. Dropping the two shortest too was rejected on paper: `--fps 2` of a source of 3 frames/s would then alternate between two periods.

**Test.** `test_live_period_follows_a_small_slowdown` fails without the fix. `test_live_period_stays_if_the_intervals_are_uneven` guards the other side.
