# Bug 517: the weights of acknowledged versions were deleted

**Found by:** a reading of the manual.

**Symptom:** A version could lose its weights 16 rounds after its commit, although M3 says that every version survives.

**Cause:** The registry thinned out whole model files, of 1.8 MB each, to bound the store's size.

**Fix:** At its expiry, a file is replaced by a compressed delta from its base model. The delta is durable before the file is deleted, and its key sorts after the files, so a concurrent backup finds one of the two. Without a readable base, the file stays. Weights that release 0.3 has deleted stay lost, and are listed so.

**Alternatives and limits:** A first attempt wrote the delta in the commit's transaction. We guessed 7 kB, measured 45 kB, and dropped it because of bug 123. It would also have put the deltas into a backup's 60 s snapshot. These are the sizes for 22,528 coefficients that the optimiser moves with the noise of 1,500 devices, from a device's first upload to its 2,750th:

| Encoding | kB per version |
| --- | --- |
| XOR with the base, zlib (chosen) | 42 |
| The same in byte planes | 40 |
| XOR with the parent, in byte planes | 36 to 23 |
| Steps rounded to a quarter of their deviation, as integers | 14 |

The last two make every version depend on a chain of earlier ones, and the last changes the optimiser.

**Cost:** 42 kB per round beside the manifest's 72 kB. By calculation, the default quota's 85% is reached after 1.2 years of default rounds, where the whole quota lasted 2.3. That was accepted once a full quota no longer stopped detection (bug 123).

**Tests:** `test_every_version_keeps_its_weights` and its neighbours in `tests/rounds/test_registry.py`. Three of them required the deletion, and now require the weights.
