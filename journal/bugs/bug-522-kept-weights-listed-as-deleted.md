# Bug 522: `models list` called kept weights deleted

**Found by:** one of the round's opening testers.

**Symptom:** A version that had served past its expiry was listed as `deleted`, and could be exported.

**Cause:** The list inferred a deletion from the version numbers.

**Fix:** The list looks for the file of each expired version, and remembers those that are gone.

**Cost:** After a coordinator's start, the first list makes one scan per expired version. In a prototype on SQLite, 1,000 versions took 1.0 s at first and 0.17 s afterwards (one run, on busy cores).

**Test:** `test_serving_version_keeps_its_weights_and_an_expired_one_cannot_serve`.
