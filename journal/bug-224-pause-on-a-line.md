# Bug 224: a person who pauses on a line is counted twice or never (open)

- **Found by:** The round's opening testers, at the unit level.
- **Symptom:** The net count was wrong in 12 of 500 trials, and in 41 with box noise of 1%.
- **Cause:** The head splits the track. At an abrupt stop, the old track overshoots the line and counts, and the new one counts again when the person walks on. At an abrupt start, the old track stays on the line and the new one begins beyond it.
- **Fix:** None. A prototype in the counter gave an ended path's sides to a path that had started within 1 s and 1.5 box sizes of its last steady box. On the same tracks, wrong trials fell from 10 to 7 and from 32 to 19 of 500. But the count error rose from 34.9% to 36.0% on 8 procedural roads, and from 20.7% to 21.2% on 6 procedural streets, with 24 draws each. The total of `pets` went from 2,546 to 2,548. It was dropped. A motion model for abrupt stops in the head is untried.
- **Test:** An expected failure in `tests/tracking/test_count_errors.py`.
