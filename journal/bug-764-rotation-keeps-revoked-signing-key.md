# Bug 764: a rotation reported success while a revoked server held its new key

- Found by: a tester.
- Symptom: an accountant was revoked between `switch` and `finish`. Every command exited 0, and `revoke` said that finishing would retire its keys, but it held the only valid signing key.
- Cause: `switch` hands out the new keys, and nothing related a revocation to that step.
- Fix: no step can take a distributed key back, so only another rotation helps. `switch` now records the revocations so far. If an accountant, coordinator or store member was revoked since, `finish` completes, names it, asks for another rotation and exits with status 1. `revoke` states the right condition.
- The cause cannot go while a role's replicas share one signing key. A key for each replica, certified by the authority, would change every stored grant, version and round. That was not tried.
- Cost: an optional field in `rotation.json`. Nothing is known about a `switch` that release 0.3 took.
- Test: `test_finish_fails_while_a_revoked_server_holds_the_new_signing_key` in tests/pki/test_rotation_checks.py.
- Open: until a later rotation has finished, a revoked accountant's or coordinator's signatures stay valid. The expected failure in `tests/pki/test_rotation_checks.py` shows it. Left to try: a signing key for each replica.
