# Bug 601: F2 could not fail on a lost crossing

**Found by** a reading of the history, in which the condition had been narrowed after failures.

| Cause | Fix |
| --- | --- |
| Only `returned <= found` was checked. | Each crossing that is due must be in some service's stored events, and in every service's last answer for the sampled cameras. |
| Devices were compared in hashed buckets. | They are compared by name. With a lower bound, a collision would be a false violation. |
| A fault of any edge excused a falling count, and a lost edge disk did so for ever. | Only the camera's own edges do, and a lost disk only for the minutes before it. |
| Refused queries were dropped. | One outside the feed services' own faults misses F1. |
| The report said "never doubled, lost or invented". | It says what is checked. Tracking errors are bugs 222 to 225. |

**Limit.** A crossing is not due within 5 s before its edge's kill, although the manual promises 2 s. A safety condition must hold on saturated cores, where the edge's write can be late.

**Tests.** `test_crossing_that_is_lost_before_any_query_is_a_violation` and `test_fault_of_another_edge_excuses_no_falling_count` in `tests/checker/test_feed_conditions.py`, and `test_f1_is_missed_by_a_refused_query_outside_feed_faults` in `tests/checker/test_report.py`.
