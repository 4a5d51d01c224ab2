# Bug 797: forked workers outlived a killed command

**Found by:** one of the round's opening testers, as a lead.

**Symptom:** After a SIGKILL of `models import`, its workers stayed, with their memory and the command's output pipe. So did those of `evaluate`, `audit`, `train` and a large enrolment.

**Cause:** Each worker of a `ProcessPoolExecutor` inherits the writing end of its job queue, so it never reads an end of file.

**Fix:** `map_in_processes` gives each worker SIGKILL as its parent-death signal.

**Cost:** None.

**Test:** `test_workers_end_when_their_parent_is_killed`.
