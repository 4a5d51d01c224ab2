# Bug 976: an etcd member joined a replaced single voter

**Found by** a developer, from the lead that a member can be stuck as a second single voter.

**What does not cause it.** With the same three supervisors, two restarts cannot both start a voter. Each stops all three before it inspects any, and a stop invalidates the other restart's run identifier.

**Symptom.** It takes a fourth host. A member hung just after it had become the only voter, and the other two restarted with a spare host. When it resumed, it waited for a second voter, and as the first member it stopped the serving cluster repeatedly. A member that started with its address joined it, and a read returned the value from before an acknowledged write.

**Cause.** An only voter always has a quorum, and a joining member took the first one with a quorum.

**Fix.** An only voter stops, and rejoins as a learner, if another member serves in a cluster that shares no member with its own. No member joins an only voter while a member of such a cluster runs; the usual restart then compares the disks.

**Cost.** While it waits, an only voter polls the other two.

**Not covered.** If every member of the current cluster has stopped, and one starts with the replaced host's address before the replaced voter has stopped, nothing that runs contradicts that voter. This was not reproduced.

**Test.** Both cases of `test_only_voter_that_the_others_have_replaced_rejoins` in `tests/store/test_etcd_recovery.py` fail without the fix.
