# Bug 201: an edge's durable, unread reports were skipped for good

**Found by** two of the round's opening testers. An edge restarted on a full disk during a feed outage, and 5 of the 28 crossings in its file were stored.

**Cause.** A service had one read position per edge. Once the edge had served its new run from memory, that position lay beyond the earlier run's rows.

**Fix.** A service sends its last stored number of each run. Memory never skips a report that is only on the disk; later reports then start a new run, which costs about 6 s of observed time.

**Test.** `test_unread_reports_arrive_after_later_ones_that_an_edge_served_from_memory` in `tests/feed/test_delayed_requests.py`, and `test_reports_in_memory_skip_no_unread_report_of_an_unreadable_disk` in `tests/edge/test_report_disk_faults.py`.
