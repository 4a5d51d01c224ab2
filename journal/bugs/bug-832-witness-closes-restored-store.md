# Bug 832: the second witness closes a store that release 0.3 has restored

**Found by** a tester of the fix of bug 829. A deployment was restored, returned to release 0.3, restored there, and upgraded again. Its healthy store then closed until `reconcile`, which charges budget.

**Cause.** The second witness outlasts a reset by release 0.3, whose restore has a smaller number.

**First attempt.** The random identifier that avoided this missed every copy from before the upgrade, and so returned budget in silence. That is worse, so the fix of bug 829 stays. The changelog's steps for going back delete the witness.

**Fix.** A second witness with a higher restore version is reset if the store's last heartbeat is later than the witness file's last write, and not in the future. A copy from before a restore that the witness has seen cannot pass, since that restore wrote the witness. Comparing with the restore's own time, the earlier idea, would have mixed the operator's clock with the host's. Both times here are the host's. A rollback stays hidden only if the copy's heartbeat came from a fast clock, and the store has committed nothing since the true time passed it.

**Test.** `test_store_serves_after_a_restore_with_the_small_number_of_an_earlier_release` was the expected failure.
