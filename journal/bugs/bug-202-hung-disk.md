# Bug 202: a server with a hung disk delivered no counts, and reported `ok`

**Found by** two of the round's opening testers, and its code review. With `fsync` blocked for 60 s, none of about 25 crossings arrived, `status` exited 0, and the edge's restart lost them.

**Cause.** Reads and writes shared one thread without a timeout, and only an error counted as a problem.

**Fix.** An edge serves its reports from memory after 1.5 s, and is unhealthy after 5 s. A feed service is unhealthy after 10 s, and refuses the edges' liveness reports, so that they follow another one.

**Test.** `test_a_hung_disk_is_a_problem_and_reports_leave_from_memory` in `tests/edge/test_report_disk_faults.py`, and `test_a_service_whose_disk_hangs_is_unhealthy` in `tests/feed/test_delayed_requests.py`.
