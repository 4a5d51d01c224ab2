# Bug 715: a restore revives the lease of a run that had ended

**Found by** a tester of the operator's tools. A camera without a hardware identifier restarted cleanly after the backup, with a new board identifier. After the restore it was local for as long as it was watched, 195 s; the lease lasts 20 minutes.

**Cause.** The restored account names the board of the backup, and nothing showed that its lease had ended.

**Fix.** The account keeps the backup's incarnation until a run opens. A process that was running, and shows a signed grant of a later incarnation, does not wait for that lease.

A process that has just started still waits, because a cloned card holds the same grant as its running original. That is [bug 320](bug-320-lockout-after-power-loss.md).

**Cost.** One optional field in the account.

**Test.** `test_running_successor_does_not_wait_for_the_lease_of_a_backup` in `tests/administration/test_restore_bounds.py`.
