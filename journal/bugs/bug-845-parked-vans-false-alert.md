# Bug 845: people who passed parked vehicles raised `weak_tracks`

**Found by** a tester, in the fix of bug 222. With three vans pasted behind the people of PETS, 60 to 73 of 80 s were flagged in five runs, although the counts were unchanged.

**Cause.** A person's overlap with any other track counted, also with a standing one of another class.

**Fix.** A standing box of another class that is not upright does not count. Moving vehicles still do, since they can hide people. The tester's script then had 0 of 80 s flagged, in one run.

**Cost.** Cameras with parked vehicles are flagged for less of their time. In 32 draws at the cap, `square` went from 67% to 56%, `night_street` from 86% to 71%, ETH-Bahnhof from 96% to 88% and KITTI-17 from 15% to 8%. The other rows of [bug 222's table](bug-222-unflagged-counts.md) with labelled crossings changed by at most 3 points; one of its two unseen roads was not run.

**Test.** `test_people_who_pass_parked_vans_are_counted_without_a_flag` in `tests/tracking/test_count_errors.py` fails without the fix.
