# Bug 404: Two `rotate start` commands locked the operators out

**Found by** the round's opening testers.

**Symptom.** Two commands 0.5 s apart left credentials that no longer matched `authority/next`, and `rotate switch`
moved the operators to keys that no server trusted.

**Cause.** Both read the step before either wrote it, and the second overwrote the next keys.

**Fix.** A command locks `authority/` before it reads it, `rotate` exclusively. A lock does not cover two copies, so the
statement also names the new keys, and the store's comparison admits one set. An interrupted start continues with the
keys that it published. Concurrent revocations had the same race on the trust file, which is now read again under a
lock.

**Cost.** Commands that use `authority/` wait while `rotate` runs or asks.

**Test.** The tests of concurrent, interrupted and copied authorities in `tests/pki/test_concurrent_operators.py`.
