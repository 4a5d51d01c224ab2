# Bug 208: the alert and flag `moved` ended without an acknowledgement

**Found by** two of the round's opening testers. A feed outage, a lost feed disk or a second turn left counts on wrong lines unflagged.

**Cause.** The alert came only from liveness reports, and lived in one service's table. A second turn within 30 s kept the first one's start, which the acknowledgement hid.

**Fix.** The start of each move travels in the durable reports, and is kept in the store and on the edge. The first version missed a turn during the state `moved`, which only prolongs that state. One turn is reported for under 70 s, so the edge now takes each further 72 s as a new move; a second turn within about 10 s of the first is still the same move. A camera without lines and zones first had no reports, so an outage of the services hid its move. It now has a stream in the report that holds only that record. On real processes, a turn in an outage of the only service gave no alert before this, and `moved` after it.

**Test.** The first two tests in `tests/feed/test_alerts.py`, and `test_a_state_moved_that_outlasts_one_turn_is_a_further_move` and `test_a_move_of_a_camera_without_a_layout_outlasts_an_outage_of_the_services` in `tests/edge/test_feed_time.py`.

**A second turn.** A replay showed two causes on the device. Its report paused for only about 3 s at a second turn, which is under three status cells of a slow camera. And the motion of two turns added up to a drive, after which no turn was reported. Now a further turn suspends the report for six status cells, or 30 s at most. The motion of a certain turn is forgotten, and traffic no longer prolongs a report beyond the edge's 72 s as often. A noised cell for a new turn was therefore not needed.

Fifteen real fixed cameras got two computed turns, 8, 12, 20 or 40 s apart, and went through the monitor, the mechanism and the head. The same clips chose the variant.

| Variant | Second turns reported, of 60: 15; 5; 2 frames/s | Single turns reported twice, of 45 | False `moved` on a bus's first drive, of 120 |
| --- | --- | --- | --- |
| Before | 52; 43; 27 | 3 | 69 |
| The motion of every reported turn is forgotten | 60; 59; 45 | 5 | 85 |
| **Only that of a certain one** | 57; 55; 34 | 2 | 69 |

**Cost.** If the first turn is acknowledged, counts have no flag during that suspension, once the edge has seen it. The test is `test_second_turn_interrupts_the_state_moved_for_several_status_cells` in `tests/detector/test_view_state.py`.

**Open.** Two turns within about a minute can still read as a drive, above all at 2 frames/s. The expected failure beside that test shows it. `tests/feed/test_second_turn.py` shows the counts without a flag.

No fix is left to try: the device does not see such a turn, so no cell could report it. Finding more turns accuses more buses, as in [bug 227](bug-227-turned-camera.md).
