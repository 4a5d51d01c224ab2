# Bug 418: a stolen operator key could undo revocations, and revoke its successor

- Found by: a reading of the journal and the manual.
- Cause: each statement replaced the list of revoked keys. And `enroll operator` logged the new key, which the thief could read, before that key could revoke anything.
- Fix: a process keeps the revocations that a later statement omits, in a second file, and an operator's next statement lists them again. `enroll operator --revoke` revokes first, and logs afterwards.
- Rejected on paper: refusing a statement that omits a key. After a restore that has lost a statement, an honest one does so too, and the server that knew more would refuse every later one.
- Cost: a false revocation by a stolen key is now permanent on each process that applied it. No command could undo one before either.
- Still open: until it is revoked, the key can revoke the servers, or fill the list's 1,000 entries, after which no revocation fits. A process that missed a revocation accepts a statement without it.
- Tried, a new key displaces another in a full list. The thief who had filled the list was revoked. Three other thieves were not: one had revoked the store's key, one had filled the statement's 512 KiB with retired addresses, and one had written an invalid log entry. An operator's key may write every record, as a restore needs, so closing one such path gains nothing. Displacing could also drop a real revocation, so it was not kept.
- Tried, the authority's signature on the list of revoked keys. An edge then accepted a signed list. It refused an honest revocation in the format of release 0.3, and the `offloading stop` after it, so a rolling upgrade would lose both. Accepting that format lets the thief use it too. And the thief can still pair an older signed list with a higher number.
- No fix is left to try. The remedy is a new feature with an incompatible statement: operators with limited rights, or two signatures on each change.
- Tests: tests/pki/test_revocation_limits.py, with an expected failure for each of the three open parts.
