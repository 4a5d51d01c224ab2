# Bug 225: a takeover invents, loses or doubles crossings (partly fixed)

- **Found by:** A reading of the journal, history and manual.
- **Cause:** A new session's tracks move between parked cars for longer than its flag lasts. The remedy for that, which stops uncertain tracks from counting, also stopped people who passed the cars.
- **Fix:** A class with under a third of the tracks is exempt from that remedy. Many weak standing tracks set `crowded`: over four in a session's first 20 s, and over ten later.
- **Result:** Beside 14 scripted cars, 9.00 of 9 crossings are counted, against 8.07. Between 40 cars, the false crossings without a flag fell from 11.9 to 0 in 30 s. They are flagged, not removed. No real car park with labelled crossings was available.
- **Cost:** A camera with 14 or more parked cars has a `crowded` alert at each new session, and one with 28 has it always.
- **Failed:** Exempting tracks with a score of 0.6 or more tripled the false crossings between 20 cars.
- **Test:** `test_parked_cars_have_no_unflagged_crossing_after_a_takeover` in `tests/tracking/test_count_errors.py`, and `tests/tracking/test_noise_seeds.py`.

**Open.** A crossing in progress is lost, and rarely doubled, while the flag `takeover` is set. An expected failure shows the loss. Left to try: sending each path's sides to the standby edge, which needs a message between edges.
