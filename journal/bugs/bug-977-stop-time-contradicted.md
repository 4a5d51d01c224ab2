# Bug 977: a restore accepted a stop time that its change logs contradict

**Found by** a tester, by reading. A `--stopped-at` with the wrong time zone left served time uncharged, which returns budget, although a log confirmed a later change.

**Cause.** The time was compared only with the backup's and the present one.

**Fix.** A confirmed change of an account more than 60 s after that time is an error. Other log entries do not count, because a reset store takes some. Without such a change, the operator's word remains the only evidence.

**Test.** `test_stop_time_before_a_confirmed_change_is_refused` in `tests/administration/test_restore_bounds.py` fails without the fix.
