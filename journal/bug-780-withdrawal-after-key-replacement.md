# Bug 780: a withdrawal by a replaced key stopped no camera of the earlier key

**Found by:** a tester.

**Symptom:** A camera that still had the earlier `[approval]` table offloaded all frames with the withdrawn weights, 80 s after `--withdraw-earlier`.

**Cause:** A new key's serial numbers began at 1, below those that cameras held.

**Fix:** An approver continues from the serial number of the serving approval, also if another key signed it. It takes at most 2^48 from such an unverified value.

**Alternatives and limits:** A key that 0.3 has already put in use keeps its low numbers; give every camera its table. A serial number from the clock would cover that, but would overtake the restored version numbers that keep serial numbers unique after a restore (bug 120).

**Cost:** None.

**Test:** `test_replaced_key_continues_the_serial_numbers`.

**Open.** A withdrawal under a key that release 0.3 put in use misses a camera with the earlier table. The expected failure in `tests/rounds/test_approval.py` shows it.

**Left to try:** a fleet statement that names the current approval key, so that a camera with another one stops releasing.
