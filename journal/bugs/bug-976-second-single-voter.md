# Bug 976: an etcd member joined a replaced single voter

**Found by** a developer, from the lead that a member can be stuck as a second single voter.

**What does not cause it.** With the same three supervisors, two restarts cannot both start a voter. Each stops all three before it inspects any, and a stop invalidates the other restart's run identifier.

**Symptom.** It takes a fourth host. A member hung just after it had become the only voter, and the other two restarted with a spare host. When it resumed, it waited for a second voter, and as the first member it stopped the serving cluster repeatedly. A member that started with its address joined it, and a read returned the value from before an acknowledged write.

**Cause.** An only voter always has a quorum, and a joining member took the first one with a quorum.

**Fix.** A member's status has the epoch of the latest restart that inspected it. An only voter is superseded if another member has a later epoch, or has served in a cluster that shares no member with its own. It then stops, and nobody joins it. It rejoins as a learner, or the usual restart compares the disks.

The first version had only the second condition, which needs a member that still runs. With both current members restarted, they joined the replaced voter again. The second condition remains for a restore, which resets the epochs, and for members of release 0.3, which report none.

**Cost.** While it waits, an only voter polls the other two. The status has one more optional field.

**Test.** `test_only_voter_that_the_others_have_replaced_rejoins` in `tests/store/test_etcd_recovery.py`. Its first two cases fail without the fix, and the third with the first version.
