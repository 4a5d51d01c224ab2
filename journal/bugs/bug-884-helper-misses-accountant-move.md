# Bug 884: a helper that was down while all accountants moved got no further fleet statement

- Found by: a tester, by reading; a developer reproduced it.
- Symptom: the aggregation helper kept polling the old addresses, and accepted no pushed statement, so it missed every later revocation.
- Cause: the fix of bug 413 lets a server whose sources are silent ask one other server, and left out the helper.
- Fix: the helper does so too. Its firewall must allow connections to an edge for that; otherwise its `dpsplit.toml` needs the new addresses.
- Rejected: a push from the coordinator. A server that is not current accepts none, because it may not know that the signer is revoked.
- Cost: one more call per poll while no accountant replies.
- Test: `test_helper_that_was_down_learns_the_accountants_new_address` in tests/pki/test_server_moves.py.
