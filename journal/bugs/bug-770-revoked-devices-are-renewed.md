# Bug 770: `rotate` and `enroll renew` renewed revoked devices

- Found by: the round's opening testers, once; a developer reproduced it.
- Symptom: a revoked device's bundle got a new certificate, so not even a rotation or an expiry retired its key. Servers still refused it by the statement.
- Cause: renewal read the authority's revocations, which hold no device.
- Fix: `rotate` also uses the statement that it has just read, and `enroll renew`, which needs no server, the one on this machine's disk.
- Cost: none.
- Test: `test_revoked_device_is_not_renewed` in tests/pki/test_rotation_checks.py.
