# Bug 406: the privacy report said that the approval key is on no server

- Found by: the round's opening testers, and a reading of the manual.
- Symptom: after `init` and `up`, the key was in the servers' directory, and the report listed "That key is on no server" as enforced.
- Cause: the sentence was a constant. No code enforced or checked it.
- Fix: the report states the requirement among its limits, and starts with a warning while the key is in the deployment's directory.
- Second fix: `init` and `models create-key` write the key to the user's state directory, so no copy, share or backup of the servers' files contains it. A link from `approval/` would have kept scripts working, but `scp -r` follows links. One machine cannot keep a key from its own user, so the report also warns while that machine holds a server's data.
- Cost: a script that expects `approval/` after `init` needs `--key-directory`. Existing deployments are unchanged.
- Tests: tests/pki/test_approval_key_location.py.
