# Bug 221: one empty file in Numba's cache kept an edge from starting

**Found by** the round's opening testers. Numba renames its files without `fsync`, so a power loss can leave one empty.

**Cause.** `numba.core.caching` handles only a missing file. It raises for a damaged one, and for a full disk.

**Fix.** A subclass of its `FunctionCache` treats any failure to load as a miss and empties the index, and logs a failure to save. Numba has no public hook for this, so the tests also check that the cache is used.

**Tests.** `tests/tracking/test_compilation.py`.
