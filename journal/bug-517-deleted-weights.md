# Bug 517: the weights of acknowledged versions are deleted (open)

**Found by:** a reading of the manual.

**Symptom:** A version can lose its weights 16 rounds after its commit, although M3 says that every version survives.

**Cause:** The registry thins out whole model files to bound the store's size.

**Fix:** None yet.

**Alternatives and limits:** `experiments/store/version_deltas.patch` stores each version as a compressed delta from its base model, in the commit's transaction, and all 100 versions of its test read back. We guessed 7 kB per delta. With random coefficients of deviation 1 it has 44,843 bytes, or 2.4 GB a year at the default interval, on top of the manifests that already fill the quota (bug 123). That would stop a fleet sooner, so it was not applied. Deltas and manifests need a place outside etcd first.

**Cost:** None.

**Test:** `test_every_version_keeps_its_weights`, which is expected to fail.
