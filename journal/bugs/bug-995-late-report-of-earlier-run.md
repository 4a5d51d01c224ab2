# Bug 995: a late liveness report of an edge's earlier run recorded a false restart

**Found by** a tester of the fix of bug 913, by reading. A test then sent a running service the reports of runs 1, 2, 1 and 2, and it listed two restarts instead of one.

**Cause.** The check of bug 913 compared only reports of one run, and each change of `run_id` counts as a restart. A paused service can read the old process's last report after the new one's first.

**Fix.** The service estimates each run's start from `uptime_s`, and refuses a known run's report that was sent before the latest run began. Refusing every earlier `run_id` was rejected on paper: a late report of an unknown run would exclude the running edge for good.

**Cost.** None. The order cannot be known for a run of which the service has read no earlier report, or for an edge of release 0.3, so it accepts those reports as before.

**Test.** `test_a_late_liveness_report_of_an_earlier_run_records_no_restart` in `tests/feed/test_delayed_requests.py`. Its first case fails without the fix. A first version of that case failed with the fix too, because it let run 2 start before the last report of run 1. It was not shown on separate processes.
