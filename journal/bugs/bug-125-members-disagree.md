# Bug 125: etcd members that disagree were never detected

**Found by** a reading of the journal: [one such run](../independent-promise-check-0.3.md#members-that-disagree) lost charges.

**Cause.** Nothing compared the members' content.

**Fix.** Every 2 s, each member has all three hash one page of keys, with values and revisions, at one revision. Every digest includes the heartbeat, so a member that has skipped a write shows within seconds, and a damaged value within one pass. A difference closes the store like a rollback, because either side may have acknowledged a write. A member that agrees with nobody stops and rejoins; if the other two agree, its data stays in `replaced-TIME/`. The checker's final read also compares the members.

etcd's `HashKV` was rejected. It is comparable only at equal compaction revisions, and a false alarm here would close the store.

**Cost.** Each member reads four pages of at most 1 MiB every 2 s.

**Test.** `test_members_that_disagree_close_the_store` in `tests/store/test_etcd_recovery.py` changes a value in a running member's file, and times out at bbe796b.
