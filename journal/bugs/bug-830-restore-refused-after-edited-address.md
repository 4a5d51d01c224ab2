# Bug 830: the fix of bug 822 refused a restore on one machine

**Found by** a tester. The store's address was changed to 127.0.0.1 between `init` and the first start, and `restore` then refused to start that store.

**Cause.** The check counted each address of `init` that no `fleet publish` had retired.

**Fix.** It ignores such an address if the member's witness shows that it has run on this machine. A deployment that has lost that file too still gets the error, which names the steps.

**Test.** `test_restore_starts_the_store_that_has_run_here_although_init_had_another_address` in `tests/administration/test_backup.py` fails without the fix. The test of bug 954 now also removes the witness, which an operator's machine does not have. The tester's script passes.
