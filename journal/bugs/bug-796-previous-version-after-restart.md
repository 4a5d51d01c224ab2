# Bug 796: a restarted edge refused the version that had just served

**Found by:** a developer, from reading the code.

**Symptom:** Cameras spread their downloads over 60 s after an approval. An edge that started meanwhile refused their releases, which stayed charged, until each had the new version.

**Cause:** The coordinator looked for a release's model among the last 16 versions. A person who approves once a day skips 143.

**Fix:** The transaction of an approval also stores the version that served before, and the coordinator looks there too. A search of every version would let any device start a scan of the whole registry.

**Cost:** One more key, `models/previous_serving`.

**Test:** `test_restarted_edge_loads_the_version_that_served_before_a_late_approval`.
