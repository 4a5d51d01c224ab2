# Bug 891: seven parked cars raised `crowded`

**Found by** a tester, as a lead beside bug 845: PETS with five pasted vans and its own two cars had the alert.

**Causes.** Bug 225's fix flagged a new session with over four weak, standing tracks. A few passing people leave seven cars too few cells, so that happened on an ordinary street. The second cause is also in release 0.3. Up to seven standing objects report the status of an empty street, so their tracks looked like an excess for a minute or more.

**Fix.** The lower limit of a new session applies only with 12 or more tracks that are not upright, or with over seven weak ones. The first status now explains the tracks of standing objects.

| Sessions with `crowded` | Before | After |
| --- | --- | --- |
| Seven scripted cars, of 100 | 91 | 0 |
| Seven cars and three walking people, of 40 | 39 | 0 |
| The tester's video, of 24 | 15 | 3, briefly |

**Failed.** Requiring 11 standing, counted tracks delayed the flag between 40 cars, which then had 0.2 unflagged false crossings per takeover.

**Cost.** That figure is now 0.03, against 0 to 0.02 before.

**Test.** The two tests of seven parked cars in `tests/tracking/test_count_errors.py`. Both scenes were flagged without the fix.
