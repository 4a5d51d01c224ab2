# Bug 736: a slow camera's crossings are over 2 s late

**Found by** a tester, as a lead. In one run on shared cores, 23 of 109 crossings at 5 frames/s were over 2 s late, by at most 0.27 s. At 10 frames/s it was 8 of 107, and at 15 none of 108. No count is lost or wrong.

**Cause.** Tracks wait for up to eight frames or 1 s. A crossing then waits up to 0.25 s for the exchange with its worker, and 1 s for the next report.

**Open.** No fix was tried.

**Test.** The expected failure in `tests/edge/test_crossing_delay.py`.

**Left to try.** A report every 0.5 s, which doubles an edge's `fsync` calls; or a shorter lag, at a cost in accuracy.
