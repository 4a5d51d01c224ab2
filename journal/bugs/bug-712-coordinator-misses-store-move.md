# Bug 712: a stopped coordinator never learns the store's new address

**Found by** a tester of the operator's tools. After a restore on another machine, the coordinator waited for the old address for good, and no camera could start to offload.

**Cause.** It fetched the fleet statement only once it served, and served only once the store had answered. Bug 413 was the same mistake in the accountant.

**Fix.** It exchanges statements while it waits for the store.

**Test.** `test_coordinator_that_was_down_learns_the_stores_new_address` in `tests/pki/test_server_moves.py`.
