# Bug 1420: a camera ignored a stop that came with its revocation

**Found by** `test_revoked_device_stops_offloading_and_keeps_detecting`, which hung once on a saturated machine.

**Cause.** Python 3.11's `TaskGroup` drops its caller's cancellation if a task raises meanwhile. A revoked or fenced device catches that error and goes on, so it never ended.

**Fix.** `run_until_cancelled` lets the cancellation take precedence. Its test fails with `run_concurrently` in its place. The hang itself was not reproduced.
