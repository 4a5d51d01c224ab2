# Bug 954: a restore filled a local store while the port forward was down

**Found by** a tester. An operator reached the store through a forwarded port on 127.0.0.1. With the forward down, `restore` exited 0. The fleet's store still awaited its restore, and the operator's machine held a second one.

**Cause.** `restore` and `reconcile` took a closed loopback port for a deployment on one machine, and started a member.

**Fix.** They refuse if the fleet statement, or without one the addresses of `init`, has a member on another host. The tester's script then exits 1 and creates no store.

**Cost.** A store that has moved to 127.0.0.1 must be started by hand for a restore, until `fleet publish` has run. A deployment of release 0.3 without a statement has neither record, and is not protected.

**Test.** `test_restore_starts_no_store_behind_a_port_forward_that_is_down` in `tests/administration/test_backup.py` fails without the fix.
