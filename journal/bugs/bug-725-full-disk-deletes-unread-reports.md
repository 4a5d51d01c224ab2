# Bug 725: an edge's full disk deleted reports that no service had read

**Found by** one of the round's opening testers, as a lead. A test with a page limit confirmed it.

**Cause.** The oldest reports made room, whether or not a service had them.

**Fix.** Only reports that a service has stored make room. A disk that is full of unread ones frees nothing, and memory then holds the last 900.

**Test.** `test_a_full_disk_deletes_no_unread_report` in `tests/edge/test_report_disk_faults.py`.
