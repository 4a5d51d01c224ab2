# Bug 912: one nearly exhausted device sets the noise of a whole round

- **Found by:** A tester, with 214 devices and `planned_round_count = 4`. One had rho 0.0005 left, and the others 0.3. The first round had z = 31.6 in place of 2.58.
- **Cause:** The charge was at most the 300th largest budget, which in a smaller fleet is the smallest. Release 0.3 did the same.
- **Fix:** A budget below half of the charge no longer counts in the plan, unless the round would then lack 200 devices. Other low budgets share the margin of the stricter profiles. The tester's script now gives z = 2.58 with 213 devices.
- **Rejected, by reading:** Only sharing that margin. A device that is left out keeps its remainder, so three of them would fill the margin of this fleet for good, and each further one would cost a round.
- **Cost:** A round can lose its margin for dropout earlier. Before, it lost it once those devices had paid their remainders.
- **Test:** The last two in `tests/rounds/test_planning.py`; four of their five cases fail without the fix. In 8,000 random fleets, a round opened exactly when it did before, and every invited device could pay. z fell in 401 and rose in 182, by a factor of 2 at most: with fewer payers, each expects more uploads.
