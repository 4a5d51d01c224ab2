# Bug 227: a turned camera goes unnoticed, and a bus is taken for one (partly open)

- **Found by:** A reading of the journal, history and manual.
- **Symptom:** After 10 s of a changing view, as while a fitter adjusts a camera, no turn was reported for hours.
- **Cause:** That much motion marked the camera as a vehicle's, with a time constant of four hours.
- **Fix:** The monitor also sums the durations of trips, each of which ends with 10 s of stillness. If they total under 40 s, then 90 s of stillness make the camera fixed again.
- **Test:** `test_turn_is_reported_two_minutes_after_the_view_kept_changing` in `tests/detector/test_view_state.py`. The two expected failures there show what remains.

The trials use 32 real fixed cameras and 15 moving ones. Turns are computed shifts, and stops are still frames. The same clips chose the variant.

| Variant | Shifts found, of 96 | After a pan of 15 s | Turns of 8 s; 20 s, of 32 | False: fixed, of 32 | False: a first drive, of 180 | False: after a long drive, of 135 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 72 | 0 | 1; 0 | 0 | 93 | 0 |
| Each still second cancels 0.1 s of motion, and the reference waits | 72 | 71 | 20; 12 | 0 | 113 | 24 |
| That, and separate maps of horizontal and vertical edges | 81 | 76 | 20; 12 | 2 | 156 | 9 |
| Trips, and the reference waits | 72 | 70 | 5; 5 | 0 | 95 | 2 |
| **Trips** | 72 | 72 | 1; 0 | 0 | 93 | 0 |

The first drives last 3 to 8 s between two stops, after the device's start. Such a drive looks like a turn, so every variant that finds more turns also accuses more buses.

Two further remedies were prototyped on 35 fixed cameras and 10 moving ones.

| Prototype | Gain | Loss |
| --- | --- | --- |
| Every camera counts as fixed, as a setting could say | Turns of 8 and 20 s: 34 of 35 each, against 2 and 1. Slight shifts: 77 of 105, against 76. | Buses after a long drive: 65 false reports in 90 trials, against none |
| The monitor keeps its state across a restart | A tilt of 10% while off: 31 of 35 | 9 of 10 buses that stood, and restarted elsewhere, were `moved`. A change of light while off could not be tested. |

No fix is left to try. Both are safe only with a new setting that declares a camera fixed, and the second also needs a new stored file. Those are new features, and a camera is meant to need no type.

**Heavy traffic.** Traffic that fills most of the view can also read as a turn, as the work on [bug 208](bug-208-moved-alert-lost.md) showed. A prototype weighted each tile by how little the detector's boxes cover it, smoothly in their scores. It ran on 30 real fixed cameras, each whole and in two crops of its busiest part, and on ten dashcam drives. Each view played for a minute, stood still for 30 s at its fullest frame, and got three computed turns. The four variants were fixed before the run, though earlier work on the monitor had used many of these cameras. A report is a probability above 0.5 in four checks.

| Tiles are ignored | Scores of a box's weight | False, of 180 | Turns found, of 270 | False on a bus's first drive, of 160 |
| --- | --- | --- | --- | --- |
| Never, as shipped | | 8 | 131 | 48 |
| In both comparisons | 0.25 to 0.65 | 10 | 147 | 54 |
| In both comparisons | 0.15 to 0.35 | 9 | 124 | 55 |
| Only against the reference | 0.25 to 0.65 | 9 | 123 | 50 |
| Only against the reference | 0.15 to 0.35 | 8 | 107 | 52 |

No variant lowers the false reports, so none was kept. Each removed one or two of them and added as many or more. The eight come from three cameras, and no clip shows a real traffic jam, so the trial says little about one. A weight from boxes would also make the state depend on the model's weights.

No fix is left to try for heavy traffic, short of fitting one to footage of real jams, which none of these sources has.
