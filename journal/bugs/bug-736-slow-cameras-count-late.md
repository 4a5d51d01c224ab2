# Bug 736: a slow camera's crossings are over 2 s late

**Found by** a tester, as a lead. In one run on shared cores, 23 of 109 crossings at 5 frames/s were over 2 s late, by at most 0.27 s. At 10 frames/s it was 8 of 107, and at 15 none of 108. No count is lost or wrong.

**Cause.** Tracks wait for up to eight frames or 1 s. A crossing then waits up to 0.25 s for the exchange with its worker, and 1 s for the next report.

**Fix.** Half a second after each report, an edge writes another if a waiting crossing would be over 1.8 s old at the next one.

**Cost.** An edge with such crossings makes up to two `fsync` calls per second. One with cameras at 15 frames/s makes one, as before.

**Test.** `tests/edge/test_crossing_delay.py` passes crossings to the edge's report loop at every phase of a second. It fails without the fix at 5 and 10 frames/s.
