# Bug 716: a restore skips a damaged line of a change log

**Found by** a tester of the operator's tools, from the code. One wrong byte in the line of an enrolment lost that account, and the restore exited 0.

**Cause.** Any line that is not JSON was taken for one that a crash had cut off before its transaction was sent.

**Fix.** A restore or reconcile is refused if a log confirms an action that neither the backup nor any readable line holds. Damage inside an account is found by its checksum (bug 803).

**Test.** `test_damaged_line_of_a_change_log_is_refused` in `tests/administration/test_restore_bounds.py`.
