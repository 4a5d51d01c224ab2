# Bug 790: one `strict` camera raised the noise of every round

**Found by:** a tester of the fix of bug 502, which caused it.

**Symptom:** With 249 `balanced` devices and one `strict`, the noise multiplier was 4.76 instead of 1.41.

**Cause:** The plan lowered the charge until all of the first 300 devices could pay it, however few that added.

**Fix:** It first gives up a quarter of the margin above 200 devices, which is 12 of 250. The manual says when a stricter profile sets the charge.

**Cost:** Such a round survives slightly less dropout: 16% instead of 20% with 250 devices.

**Test:** `test_a_few_strict_devices_raise_no_other_devices_noise` in `tests/rounds/test_planning.py`.
