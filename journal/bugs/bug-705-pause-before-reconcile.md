# Bug 705: `rounds pause` before a reconcile returned training budget

**Found by** a tester. The spend of 215 of 215 devices fell from rho 0.584 to 0.364. Release 0.3 does the same.

**Cause.** `_could_open_rounds` took the stored statement for the one at the start of the lost time. A reconcile saves the store at its end, after the pause.

**Fix.** A reconcile charges the rounds of its lost time whatever the statement says. The cost: a fleet that was paused throughout is charged too.

**Test.** `test_pause_before_a_reconcile_does_not_lower_its_charge` in `tests/administration/test_restore_bounds.py`.
