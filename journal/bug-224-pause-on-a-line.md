# Bug 224: a person who pauses on a line is counted twice or never (mostly fixed)

- **Found by:** The round's opening testers, at the unit level.
- **Cause:** The head splits the track. At an abrupt stop, the old track overshoots the line and counts, and the new one counts again when the person walks on. At an abrupt start, the old track stays on the line and the new one begins beyond it.
- **Fix:** In `tracking/splits.py`, a fading track with a new one beside it counts nothing more, and passes its sides on when it ends. The head also lets a standing person start abruptly.
- **Test:** The two tests of pauses in `tests/tracking/test_count_errors.py`. The expected failure shows the rest: both tracks cross before either fades, or two tracks follow one person for seconds.

All variants ran on the same releases: 600 walks per column, and 16 draws at the cap on each of 15 real cameras. The last column is of 400 walks.

| Variant | Wrong: exact boxes | Box noise of 1% | Mean error, real | Missed: a start while hidden |
| --- | --- | --- | --- | --- |
| Before | 17 | 49 | 17.6% | 229 |
| Models of abrupt stops and starts, at 0.15 Hz | 3 | 20 | 17.7% | 23 |
| The split rule alone | 2 | 6 | 17.7% | 210 |
| The split rule, and both models for people | 0 | 1 | 18.6% | 16 |
| The split rule with a wider reach, and starts | 0 | 4 | 18.3% | 15 |
| **The split rule for people in clear scenes, and starts** | 0 | 4 | 17.7% | 18 |

- The model of stops raises the scores of lost tracks. `night_street` then had an error of 53%, and was flagged for 12% of the time instead of 55%. It was dropped.
- An earlier prototype only passed the sides on, and removed under half of the errors. It let the fading track count, and matched the new track's first cell, which is often a decoy.
- Searching for a successor for 25 frames after the end joined different cars: an unseen motorway went from 2% to 6%.

**Cost.** On nine real cameras that guided nothing, the mean error rose from 26.5% to 27.7%: by 0 to 3.6 points each, and only where people overlap. The tracks' mAP50 fell by 0.001.

Left to try: merging the two tracks in the head, which would also keep the feed's identifier.
