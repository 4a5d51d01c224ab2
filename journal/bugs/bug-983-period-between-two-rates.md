# Bug 983: the period stays between a camera's two rates

**Found by** a developer, while fixing bug 980. On a mock clock, 2 to 22% of the changes of rate left the period 1 to 5% wrong for good. A camera that had returned from 7.5 to 15 frames/s got 14.65 ticks a second, so 3% of its frames had no release.

**Cause.** The window that changed the period held frames of both rates, and the rest of the error was within the tolerance of 5%.

**Fix.** The tolerance is 0.5% until a window without gaps has confirmed the period. None of the same 3,200 trials then ends more than 1% off.

**Cost.** A source that loses 5% of its frames at random changes its period twice as often. With the fixes of bugs 980 to 982, it releases 97.8% of its frames instead of 98.3%.

**Test.** `test_live_period_is_exact_wherever_in_a_window_the_rate_changes` fails without the fix.
