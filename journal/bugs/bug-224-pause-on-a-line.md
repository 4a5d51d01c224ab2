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

**The split rule joined people at a doorway.** A developer scripted one person who vanishes just past a line, and another who appears near it. The first version took them for one. Now one of the two paths must be slower than 0.35 extents per second, as at a stop or a start. `test_two_people_at_a_doorway_are_not_joined` shows it.

The real cameras are the 15 with labelled crossings of people, with the same 32 draws for each row. *Pooled* weights them by their crossings.

| Version | Wrong doorways, of 900: a follower; the opposite way | Wrong pauses, of 1,200 | Real: pooled; mean |
| --- | --- | --- | --- |
| Release 0.3 | 11; 180 | 50 | 27.8%; 30.4% |
| First version | 374; 198 | 10 | 28.3%; 31.1% |
| That, without the split rule | | 41 | 28.2%; 30.8% |
| That, and a head that ends duplicates four times as fast | | 8 | 29.0%; 32.0% |
| That, and duplicates at twice the distance | | 7 | 29.0%; 31.3% |
| **With the speed limit** | 17; 179 | 13 | 27.8%; 30.9% |

The rows that start with "That" each change the first version. The rest of the rise of the mean is from two clips with 7 and 4 crossings. Most of it comes from bug 222's flag, which turns off the rule for gaps: without the flag the errors are 27.9% and 30.6%. The tracks' mAP50 changed by under 0.005.

**A lead that was not confirmed.** A tester saw 4 to 8% fewer crossings than release 0.3 in single runs of about 40 s. In 100 s of one RTSP stream, six cameras of release 0.3 counted 432 to 449 on its servers. On the first version's servers, three new cameras counted 430 to 436, and three of release 0.3 426 to 446.

**Open at a doorway.** If one person vanishes just past a line and another appears there and walks the opposite way, the two read as one who turns back. Neither counts, in 57 of 60 scripted walks, and there is no flag. The expected failure is `test_person_who_enters_a_doorway_and_one_who_leaves_it_are_both_counted`.

That is no regression: release 0.3 misses the same walks on the same releases. The smoothed track turns about 2 pixels past the line, inside the margin of 3.2 that a crossing needs. A smaller margin counts such a turn, but also a person who stops 2 pixels short of a line, because that track overshoots as far. Both prototypes were dropped.

| Version | Wrong doorways, of 60: 4; 8; 16 pixels past the line | Wrong stops short of a line, of 300 |
| --- | --- | --- |
| Release 0.3 | 56; 9; 0 | 11 |
| **A margin of 0.2 box widths, as before** | 56; 9; 0 | 8 |
| A margin of 0.1 | 21; 7; 0 | 22 |
| No margin | 1; 7; 0 | 137 |

No fix is left to try. A margin only trades missed crossings for false ones. Merging tracks in the head also merges people who walk together: `square` went from 24% to 30%, and most of the wrong pauses remained.
