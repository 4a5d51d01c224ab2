# Bug 206: a paused feed service misdated the fleet's counts

Superseded: servers no longer vote on the time (`synchronised-clocks.md`).

**Found by** one of the round's opening testers. After a pause of 40 s, the time was 43 s behind for 30 s, with every clock right.

**Cause.** The pause counted as the 30 s that confirm a step, and the votes had waited in sockets.

**Fix.** Each update adds at most 2 s of confirmation, so the late votes are replaced before they take effect.

**Test.** `test_a_pause_of_the_service_confirms_no_step` in `tests/feed/test_clock.py`.
