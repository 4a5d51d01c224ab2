# Bug 801: `store compact` stopped at a member that was down

**Found by** the round's opening testers, as an observation. The later members kept their full files.

**Cause and fix.** The first error ended the loop. The command now tries every member, and then exits 1 with those that failed.

**Test.** `test_compaction_continues_after_a_member_that_is_down` in `tests/store/test_etcd_recovery.py`.
