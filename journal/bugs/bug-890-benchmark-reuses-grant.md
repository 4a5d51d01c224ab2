# Bug 890: the capacity benchmarks measured 0

- **Found by:** A developer, who repeated a capacity search for bug 606.
- **Symptom:** From the fourth trial on, the edge refused every release.
- **Cause:** Each trial reused its devices' first run, and stated their spend from 0. Since the fix of bug 765, an edge refuses that.
- **Fix:** Each session of the benchmark is a later run. The same search then held 45,700 frames/s.
- **Test:** `tests/edge/test_load_benchmark.py`.
