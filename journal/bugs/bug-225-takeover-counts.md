# Bug 225: a takeover invents, loses or doubles crossings (partly fixed)

- **Found by:** A reading of the journal, history and manual.
- **Cause:** A new session's tracks move between parked cars for longer than its flag lasts. The remedy for that, which stops uncertain tracks from counting, also stopped people who passed the cars.
- **Fix:** A class with under a third of the tracks is exempt from that remedy. Many weak standing tracks set `crowded`: over four in a session's first 20 s, and over ten later.
- **Result:** Beside 14 scripted cars, 9.00 of 9 crossings are counted, against 8.07. Between 40 cars, the false crossings without a flag fell from 11.9 to 0 in 30 s. They are flagged, not removed. No real car park with labelled crossings was available.
- **Cost:** A camera with 14 or more parked cars has a `crowded` alert at each new session, and one with 28 has it always.
- **Failed:** Exempting tracks with a score of 0.6 or more tripled the false crossings between 20 cars.
- **Test:** `test_parked_cars_have_no_unflagged_crossing_after_a_takeover` in `tests/tracking/test_count_errors.py`, and `tests/tracking/test_noise_seeds.py`.

**The end of a session.** The old session dropped an object that had passed a line by less than the margin. It now ends the paths of moving objects with its last frame, as it ends those of lost tracks. Of 300 scripted takeovers within 1 s of a crossing, 57 lose it instead of 71, and none doubles it. With a takeover every 8 s, `pets` has 141.5 of its 150.8 crossings, against 138.9. Ending standing objects too raised the doubled counts of people who stand on the line from 34 to 73 of 500, and was dropped. The test is `test_a_session_s_end_counts_a_person_who_has_just_passed_the_line` in `tests/feed/test_observed_time.py`.

**Between the two flags.** Among 40 parked cars, `crowded` could start up to 2 s after `takeover` had ended, because it waited for the weak tracks to reach a counted score. A session with 18 or more tracks of vehicles, and more than its object count explains, now takes them all as weak. `test_parked_cars_have_no_unflagged_crossing_after_any_takeover` was the expected failure. All scenes are scripted, and both versions had the same releases.

| | Release 0.3 | Before | After |
| --- | --- | --- | --- |
| Takeovers among 40 cars with an unflagged false crossing | 98 of 100 | 9 of 1,000 | 0 of 1,000 |
| Flagged share of 25 s: 7; 10; 14; 20 parked cars | | 0; 0; 11%; 58% | 0; 0; 22%; 65% |
| The same: 7 cars and walking people; 6 moving cars; 12 | | 0; 0; 53% | 0; 0; 62% |

**Open.** A crossing in progress can still be lost, or doubled if the object stands on the line, while the flag `takeover` is set. Parked cars still give false crossings in flagged time. An expected failure shows the loss.

No fix is left to try. A dead edge can hand nothing over, so each edge would have to send its paths to every camera's standby all the time. That is a new protocol between edges, and was not prototyped.
