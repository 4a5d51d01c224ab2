# Bug 822: the first statement hid a port forward from a restore

**Found by** a tester of the fixes. An operator who used a forwarded port from the start still got the second store of bug 954.

**Cause.** The first enrolment signs a statement with the operator's own addresses, and the check read those of `init` only without a statement.

**Fix.** It also reads each address of `init` that the statement has not retired.

**Test.** The unpublished case of `test_restore_starts_no_store_behind_a_port_forward_that_is_down` in `tests/administration/test_backup.py`.
