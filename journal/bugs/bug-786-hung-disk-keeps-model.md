# Bug 786: a camera whose disk hung ignored later versions

**Found by:** a tester.

**Symptom:** With `fsync` blocked, a camera loaded one new version and then no other. It kept offloading with that version after a rollback.

**Cause:** The loop that follows versions awaited the model's file without a timeout. So did an edge's, and so did every process for the fleet statement, which carries withdrawals.

**Fix:** One background task writes the latest model, and the loop waits 2 s for it at most. A statement's write gets 5 s.

**Cost:** A camera that restarts before its disk has recovered starts from an earlier model, as with a full disk.

**Test:** `test_device_follows_versions_and_statements_while_its_disk_hangs` in `tests/rounds/test_approval.py`.
