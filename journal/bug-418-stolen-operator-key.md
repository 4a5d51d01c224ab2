# Bug 418: a stolen operator key could undo revocations, and revoke its successor

- Found by: a reading of the journal and the manual.
- Cause: each statement replaced the list of revoked keys. And `enroll operator` logged the new key, which the thief could read, before that key could revoke anything.
- Fix: a process keeps the revocations that a later statement omits, in a second file, and an operator's next statement lists them again. `enroll operator --revoke` revokes first, and logs afterwards.
- Rejected on paper: refusing a statement that omits a key. After a restore that has lost a statement, an honest one does so too, and the server that knew more would refuse every later one.
- Cost: a false revocation by a stolen key is now permanent on each process that applied it. No command could undo one before either.
- Still open: until it is revoked, the key can revoke the servers, or fill the list's 1,000 entries, after which no revocation fits. A process that missed a revocation accepts a statement without it. Left to try: the authority's signature on the revoked keys of servers and operators, which a rotation must renew, and which the statements of release 0.3 lack.
- Tests: tests/pki/test_revocation_limits.py, with an expected failure for the full list.
