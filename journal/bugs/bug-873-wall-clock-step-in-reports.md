# Bug 873: one step of a camera's wall clock brings back bug 305

**Found by** a tester, in the fix of bug 753. A camera with a slow RTP clock reconnected every 11 s after its wall clock had stepped back by 5 s, or if its sender reports stated the time 0.

**Cause.** Any growth of the reports' delay counted as a backlog.

**Fix.** Successive reports must each advance, and lag by at least half as much as the frames. Their lags must add up to 2 s without the largest. A slow link is therefore noticed about one report later.

**Test.** `test_slow_clock_stays_connected_whatever_its_wall_clock_does`
