# Bug 208: the alert and flag `moved` ended without an acknowledgement

**Found by** two of the round's opening testers. A feed outage, a lost feed disk or a second turn left counts on wrong lines unflagged.

**Cause.** The alert came only from liveness reports, and lived in one service's table. A second turn within 30 s kept the first one's start, which the acknowledgement hid.

**Fix.** The start of each move travels in the durable reports, and is kept in the store and on the edge. The first version missed a turn during the state `moved`, which only prolongs that state. One turn is reported for under 70 s, so the edge now takes each further 72 s as a new move; a second turn within about 10 s of the first is still the same move. A camera without lines and zones has no reports, and so only the alert from liveness.

**Test.** The first two tests in `tests/feed/test_alerts.py`, and `test_a_state_moved_that_outlasts_one_turn_is_a_further_move` in `tests/edge/test_feed_time.py`.

**Open.** The move of a camera without lines or zones is lost if no service runs meanwhile, and a second turn within about 10 s raises no further alert. The expected failure in `tests/edge/test_feed_time.py` shows the first.

**Left to try:** a record of moves in the report that needs no layout. The second needs a noised cell for a new turn.
