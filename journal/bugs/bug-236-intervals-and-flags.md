# Bug 236: intervals shift with daylight saving time, and right counts get flags (partly open)

- **Found by:** A reading of the journal, history and manual.
- **Symptom:** Rows of `--interval 12h` started at 11:00 and 23:00 after the autumn change. The example alert omitted `weak_tracks`. Right counts are flagged as `low_level`.
- **Cause:** Boundaries were steps of elapsed minutes. `low_level` depends on the level and the number of objects, not on the tracks' quality.
- **Fix:** An interval that divides a day follows the local clock. The alert rule has `weak_tracks`.
- **Tried for the flags:** 50 of 50 scripted cars are counted at level 8, with 99% of the time flagged. The idea was to drop the flag while the tracks are steady. On 18 real and 20 procedural cameras at level 8, the three with right counts have mean track scores of 0.77 to 0.90. Seven others in that range or above have errors of 13% to 91%, because a lost object leaves no weak track. So the flag stays. No fix is left to try: one cell cannot show what it omits.
- **Test:** `tests/feed/test_commands.py`, and an expected failure in `tests/tracking/test_count_errors.py`.
