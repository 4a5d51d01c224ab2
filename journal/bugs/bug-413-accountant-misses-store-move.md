# Bug 413: an accountant that was down never learned the store's new address

- Found by: the round's opening testers.
- Symptom: it called the old address for good, and served no device.
- Cause: an accountant asked only the store for the statement, and refused pushes until the store had replied. A single edge that missed the move of its only accountant had the same gap.
- Fix: such a server whose poll gets no current reply also asks one random other server. That reply can supply a statement, but does not make the server current, so an accountant still waits for the store.
- Cost: one more call per failed poll. An accountant that has missed an operator's revocation can now get that operator's statement from a compromised server while the store is unreachable, as an edge already could (bug 418).
- Test: `test_accountant_that_was_down_learns_the_stores_new_address` in tests/pki/test_server_moves.py.
