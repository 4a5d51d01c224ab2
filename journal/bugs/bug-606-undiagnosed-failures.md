# Bug 606: test failures without a diagnosis

**Found by** a reading of the journal.

`tests/tracking/test_counting.py` ran with `DPSPLIT_TEST_SEED` from 1 to 12. The hidden companion's test passed with all, 8 included.

`test_new_session_counts_the_people_who_pass_parked_cars_from_its_second_second_on` failed with 5 of the 12. A new session beside 14 parked cars lost a tenth of the crossings, which [bug 225](bug-225-takeover-counts.md) fixed. The bound stays, and `tests/tracking/test_noise_seeds.py` runs it with 30 seeds.

**The capacity searches' limit was too short.** A search on uneven traffic took 223 s with a hold of 5 s, because each trial first opens thousands of sessions. With the hold of 60 s that makes 333 s, and each failed hold adds about 80 s. So two failed holds exceed 440 s without any hang. The first run of this check found [bug 890](bug-890-benchmark-reuses-grant.md).

**Open.** The refused connection, the browser test's timeout and the violation of D3 left no log, and were not reproduced. No test shows them.

No fix is left to try: without a log or a reproduction, there is no known cause to remove.
