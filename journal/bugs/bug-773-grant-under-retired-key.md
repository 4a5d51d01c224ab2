# Bug 773: after `rotate finish`, edges refused a camera's grant for minutes

- Found by: the round's opening testers as a lead, and shown by a later tester.
- Symptom: a camera gave local results for 89 and 104 s, if the accountant had been the last host to restart at `switch`.
- Cause: the camera held a grant under the old key, and renewed only by its timer or its balance. It also ignored a grant with an unchanged total.
- Fix: when an edge denies a session, the camera renews, at most every 20 s. It takes another grant with the same total.
- Cost: one more call per 20 s from a camera that an edge keeps denying.
- Test: `test_device_replaces_a_grant_whose_key_a_rotation_has_retired` in tests/pki/test_rotation.py.
