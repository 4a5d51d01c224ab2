# Bug 208: the alert and flag `moved` ended without an acknowledgement

**Found by** two of the round's opening testers. A feed outage, a lost feed disk or a second turn left counts on wrong lines unflagged.

**Cause.** The alert came only from liveness reports, and lived in one service's table. A second turn within 30 s kept the first one's start, which the acknowledgement hid.

**Fix.** The start of each move travels in the durable reports, and is kept in the store and on the edge. The first version missed a turn during the state `moved`, which only prolongs that state. One turn is reported for under 70 s, so the edge now takes each further 72 s as a new move; a second turn within about 10 s of the first is still the same move. A camera without lines and zones first had no reports, so an outage of the services hid its move. It now has a stream in the report that holds only that record. On real processes, a turn in an outage of the only service gave no alert before this, and `moved` after it.

**Test.** The first two tests in `tests/feed/test_alerts.py`, and `test_a_state_moved_that_outlasts_one_turn_is_a_further_move` and `test_a_move_of_a_camera_without_a_layout_outlasts_an_outage_of_the_services` in `tests/edge/test_feed_time.py`.

**Open.** A second turn within about 10 s raises no further alert.

**Left to try:** a noised cell for a new turn.
