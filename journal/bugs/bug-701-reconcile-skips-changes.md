# Bug 701: a reconcile skipped logged changes after a clock step

**Found by** a tester. The store's host booted with its snapshot's time, which was corrected 10 s later. The reconcile lost a revocation and an enrolment, and charged 202 s instead of 323 s.

**Cause.** The step counted as uptime, and changes were selected only by their time.

**Fix.** More than 30 s between heartbeats is a gap too. A confirmed change whose log entry the store lacks is repeated whatever its time. Extending the charge to such a change's time was rejected: one operator's wrong clock could exhaust every budget.

**Tests.** `tests/administration/test_logged_changes.py` and `tests/administration/test_rollback.py` fail without the fix.
