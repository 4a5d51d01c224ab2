# Bug 761: `revoke` missed a key from the `init` of release 0.2

- Found by: a tester.
- Symptom: after the first operator's directory had been moved and the name enrolled again, `revoke` exited 0 and the first key kept every right.
- A second tester found the same for a helper that `init --from` of release 0.3 had certified, once `enroll helper` had overwritten its certificate.
- Cause: that `init` recorded its keys neither in the authority nor in the store's log, and no upgrade step did.
- Fix: each command that opens the authority records the keys in the machine's credential directories.
- Second fix, for a key whose directory left before the first such command: each new certificate's subject says that the authority has recorded its key. In an older deployment, `revoke` also lists a digest of the role and name, which covers every certificate without that mark. It travels as one more key, so no format changes.
- Rejected on paper: a revocation by name and time of issue. It depends on clocks, and a stolen operator key could have blocked a store member's name for good.
- A tester's reading found a fault in that: a renewal from a read-only copy without the key's record dropped the mark, which revoked a successor. A renewal now keeps it.
- Cost: a certificate that release 0.3 signs for a revoked name is refused.
- Tests: tests/pki/test_helper_revocation.py and tests/pki/test_unrecorded_keys.py.
