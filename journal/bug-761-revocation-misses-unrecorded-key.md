# Bug 761: `revoke` missed a key from the `init` of release 0.2

- Found by: a tester.
- Symptom: after the first operator's directory had been moved and the name enrolled again, `revoke` exited 0 and the first key kept every right.
- A second tester found the same for a helper that `init --from` of release 0.3 had certified, once `enroll helper` had overwritten its certificate.
- Cause: that `init` recorded its keys neither in the authority nor in the store's log, and no upgrade step did.
- Fix: each command that opens the authority records the keys in the machine's credential directories.
- Still open: a key whose directory left before the first such command. No record of it exists, so only a revocation by name and time of issue could cover it, which every process would have to understand. That was not tried.
- Tests: tests/pki/test_helper_revocation.py and tests/pki/test_unrecorded_keys.py, with an expected failure for the open part.
