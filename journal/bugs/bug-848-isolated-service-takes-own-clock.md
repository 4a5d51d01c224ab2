# Bug 848: a cut-off feed service returned to its wrong clock

Superseded: servers no longer vote on the time (`synchronised-clocks.md`).

**Found by** a tester. After a link outage of 50 s, 30 s and 14 crossings were stored one hour early, without a flag.

**Cause.** The edges' votes expire after 10 s. The service's own clock, which they had outvoted, was then the median, and the returning edges followed it.

With two services and a clock that was one hour fast, the returning service listed every camera as `silent` for 30 s instead. With the fix, that lasted 0.5 s.

**Fix.** A service that has had votes, and has none now, takes no step.

**Cost.** A correction of all clocks while no edge reports applies 30 s after one returns.

**Test.** `test_a_service_that_is_cut_off_does_not_return_to_its_outvoted_clock` in `tests/feed/test_clock.py`.
