# Bug 406: the privacy report said that the approval key is on no server

- Found by: the round's opening testers, and a reading of the manual.
- Symptom: after `init` and `up`, the key was in the servers' directory, and the report listed "That key is on no server" as enforced.
- Cause: the sentence was a constant. No code enforced or checked it.
- Fix: the report states the requirement among its limits, and starts with a warning while the key is in the deployment's directory.
- Still open: `init` writes the key there. Another default directory would be on the same machine and readable by the same user, so that was not tried.
- Tests: tests/pki/test_approval_key_location.py, with an expected failure for the open part.
