# Bug 780: a withdrawal by a replaced key stopped no camera of the earlier key

**Found by:** a tester.

**Symptom:** A camera that still had the earlier `[approval]` table offloaded all frames with the withdrawn weights, 80 s after `--withdraw-earlier`.

**Cause:** A new key's serial numbers began at 1, below those that cameras held.

**Fix:** An approver continues from the serial number of the serving approval, also if another key signed it. It takes at most 2^48 from such an unverified value.

**Second fix:** A key that 0.3 had already put in use kept its low numbers. That release added 1 for each approval, so a withdrawal now signs with at least 5,000,000. One approval every 15 s would need over two years to reach that.

**Rejected on paper:** A serial number from the clock would overtake the restored version numbers that keep serial numbers unique after a restore (bug 120). A statement that names the current key is ignored by cameras of release 0.3, which are the likeliest to have an earlier table.

**Cost:** The serial numbers jump at the first withdrawal.

**Tests:** `test_replaced_key_continues_the_serial_numbers` and `test_withdrawal_reaches_a_camera_that_has_the_table_of_a_replaced_key`. The second replaces an expected failure that had a fixed serial number in place of the approver's.
