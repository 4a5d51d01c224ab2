# Bug 764: a rotation reported success while a revoked server held its new key

- Found by: a tester.
- Symptom: an accountant was revoked between `switch` and `finish`. Every command exited 0, and `revoke` said that finishing would retire its keys, but it held the only valid signing key.
- Cause: `switch` hands out the new keys, and nothing related a revocation to that step.
- Fix: no step can take a distributed key back, so only another rotation helps. `switch` now records the revocations so far. If an accountant, coordinator or store member was revoked since, `finish` completes, names it, asks for another rotation and exits with status 1. `revoke` states the right condition.
- The cause cannot go while a role's replicas share one signing key. A key for each replica, certified by the authority, would change every stored grant, version and round.
- Cost: an optional field in `rotation.json`. Nothing is known about a `switch` that release 0.3 took.
- Test: `test_finish_fails_while_a_revoked_server_holds_the_new_signing_key` in tests/pki/test_rotation_checks.py.
- Open: until a later rotation has finished, a revoked accountant's or coordinator's signatures stay valid. The expected failure in `tests/pki/test_rotation_checks.py` shows it.
- Tried, a signing key for each replica, with the authority's signature on it in every signed statement. A revoked replica's grant was then refused. But release 0.3 refused every such grant, and a verifier that still accepts the role's key, as it must for that release's grants and stored versions, accepted the thief's too. The largest `open_incarnation` also grew from 973 to 1,185 bytes, and a datagram holds 1,080. And revoking one replica would invalidate the grants and versions that it had signed honestly.
- No fix is left to try that keeps the rolling upgrade. The revoked server cannot deliver a signature itself, since every process refuses its TLS key.
