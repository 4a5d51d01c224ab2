# Bug 602: L1 and L2 were met by runs that did not recover

**Found by** a reading of the journal: four runs met L2 without a commit.

| Cause | Fix |
| --- | --- |
| Any fault excused every abort of its run. | A fault must overlap the round, and not be a feed service's. At least one round must commit, also if none ended at all. |
| L1 compared with the run's own share, however low. | The share is at least 99%, as for L3. |
| No test failed on a district that never recovered. | The tests of random and partial faults require each district to offload in the last 10 s. |

Left as they are: L3 omits a device under its own fault, which L1 judges, and a fault without an end has no L1, but L5 judges its devices.

**Tests.** `test_l2_needs_a_commit_and_a_fault_during_each_aborted_round` and `test_l1_is_missed_by_a_district_that_offloads_half_of_its_frames_throughout` in `tests/checker/test_report.py`.
