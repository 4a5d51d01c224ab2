# Bug 223: hidden people are counted twice or never (partly fixed)

- **Found by:** A reading of the journal, history and manual.
- **Cause:** A hidden companion's crossing was cancelled only by a track that appeared right beside the other person. And a standing track could not follow a person who started to walk while hidden.
- **Fix:** A new track of the same class, height and direction within three heights also cancels it. The head has a [model of abrupt starts](bug-224-pause-on-a-line.md).
- **Result:** A returning companion is counted twice in 12 of 100 scripted walks, against 97. A start while hidden is missed in 18 of 400, against 229. False crossings between two standing people rose from 1 to 3 of 400.
- **Failed:** Refusing to hide a person if such a track already exists gave 4 of 100. But the real camera `pairs` then lost companions: 7.8% error against 3.1%.
- **Test:** The tests of hidden people in `tests/tracking/test_count_errors.py`, with an expected failure for the rest.

No fix is left to try in the counter. A release has no appearance, so a return and a new person look alike.
