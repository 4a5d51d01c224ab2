# Bug 208: the alert and flag `moved` ended without an acknowledgement

**Found by** two of the round's opening testers. A feed outage, a lost feed disk or a second turn left counts on wrong lines unflagged.

**Cause.** The alert came only from liveness reports, and lived in one service's table. A second turn within 30 s kept the first one's start, which the acknowledgement hid.

**Fix.** The start of each move travels in the durable reports, and is kept in the store and on the edge. The first version missed a turn during the state `moved`, which only prolongs that state. One turn is reported for under 70 s, so the edge now takes each further 72 s as a new move. A camera without lines and zones first had no reports, so an outage of the services hid its move. It now has a stream in the report that holds only that record. On real processes, a turn in an outage of the only service gave no alert before this, and `moved` after it.

**Test.** The first two tests in `tests/feed/test_alerts.py`, and `test_a_state_moved_that_outlasts_one_turn_is_a_further_move` and `test_a_move_of_a_camera_without_a_layout_outlasts_an_outage_of_the_services` in `tests/edge/test_feed_time.py`.

**A second turn.** A replay showed two causes on the device. Its report paused for only about 3 s at a second turn, which is under three status cells of a slow camera. And the motion of two turns added up to a drive, after which no turn was reported. The first fix suspended the report for six status cells at a further turn, and forgot the motion of a certain turn.

Fifteen real fixed cameras got two computed turns, 8, 12, 20 or 40 s apart, and went through the monitor, the mechanism and the head. The same clips chose the variant.

| Variant | Second turns reported, of 60: 15; 5; 2 frames/s | Single turns reported twice, of 45 | False `moved` on a bus's first drive, of 120 |
| --- | --- | --- | --- |
| Before | 52; 43; 27 | 3 | 69 |
| The motion of every reported turn is forgotten | 60; 59; 45 | 5 | 85 |
| Only that of a certain one | 57; 55; 34 | 2 | 69 |

**That fix had three faults.** A tester found that one turn could cost 120 s of counts, and that its acknowledged alert returned. The adoption of the new view lowered the displacement, which scaled the adoption's own timer back. Before, the camera had escaped by counting as a vehicle. Also, the suspension left up to 30 s without a flag if the first turn was acknowledged. And a developer found that a view which changed twice a minute stayed `moved` forever.

**Second fix.** The adoption has its own timer, and continues once begun. The suspension is gone: a further turn holds the state `moved` and prolongs it beyond the edge's 72 s. Motion is forgotten only until all trips add up to 70 to 80 s.

Twelve real fixed cameras and five driving ones were replayed, turns through the mechanism and the head too. The same clips chose the variant.

| | Before both | First fix | Second fix |
| --- | --- | --- | --- |
| Single turns of 60: reported; twice; for over 80 s | 49; 11; 0 | 48; 7; 3 | 50; 2; 0 |
| Mean missing time of a reported single turn | 39 s | 62 s | 54 s |
| Second turns reported, of 48: 15; 5; 2 frames/s | 40; 33; 21 | 44; 43; 25 | 44; 44; 40 |
| Mean time not `moved` in the 35 s after a second turn, if the first was reported | 11.9 s | 11.8 s | 1.1 s |
| A view that changes every 30 s is `moved` after 6 minutes, of 12 | 0 | 10 | 4 |
| False `moved` on a bus's first drive, of 80 | 40 | 40 | 40 |
| False `moved` of a still camera, of 12 | 0 | 0 | 0 |

Both repeated reports are of one cropped clip of heavy traffic, which also reads as a turn without one, before and after these fixes. Forgetting only the first turn's motion found 96 of the 144 second turns, and a limit of 35 to 45 s of trips found 112, against 128. On real processes the tester's turn now costs 63 s, and its alert does not return.

**Cost.** The second turn's alert comes 72 s after the first one's, with the time missing meanwhile. A further turn costs 12 s more than the first. A bus that starts a long drive after a false `moved` keeps it longer: 17 s instead of 13.

**Tests.** `tests/feed/test_second_turn.py`, and those of a second turn, a partial match and a changing view in `tests/detector/test_view_state.py`.

**Open.** Two turns within about a minute can still read as a drive, above all if they are gradual or the first is uncertain. An expected failure in that file shows it. The false turn in heavy traffic is the monitor's error, and belongs to bug 227.

For the second turn, no fix is left to try: the device does not see it, so no cell could report it. Finding more turns accuses more buses, as in [bug 227](bug-227-turned-camera.md).
