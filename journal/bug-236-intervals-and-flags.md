# Bug 236: intervals shift with daylight saving time, and right counts get flags (partly open)

- **Found by:** A reading of the journal, history and manual.
- **Symptom:** Rows of `--interval 12h` started at 11:00 and 23:00 after the autumn change. The example alert omitted `weak_tracks`. Right counts are flagged as `low_level`.
- **Cause:** Boundaries were steps of elapsed minutes. `low_level` depends on the level and the number of objects, not on the tracks' quality.
- **Fix:** An interval that divides a day follows the local clock. The alert rule has `weak_tracks`. No fix for the flags was tried: 50 of 50 scripted cars are counted at level 8, with 99% of the time flagged.
- **Test:** `tests/feed/test_commands.py`, and an expected failure in `tests/tracking/test_count_errors.py`.
