# Bug 407: A replaced helper's key could not be revoked

**Found by** the round's opening testers.

**Symptom.** After a replacement under the same name, `revoke helper` revoked only the successor.

**Cause.** `enroll helper` overwrote the only certificate, and the revocation did not read its log entry.

**Fix.** The authority records each helper's key, and a revocation also derives the keys from the logged `public_keys`,
which covers earlier enrolments.

**Cost.** As for every role, the successor of the same name is revoked too. The manual gives the order that avoids this.

**Test.** `tests/pki/test_helper_revocation.py`.
