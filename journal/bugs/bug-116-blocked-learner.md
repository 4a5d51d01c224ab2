# Bug 116: a member that could not catch up kept two others from a quorum

**Found by** the round's opening testers, with a firewall on one peer port and a restart of all members.

**Cause.** etcd allows one learner, and the healthy member waited for the blocked one without a timeout.

**Fix.** A waiting member replaces the learner after 15 s. The timeout doubles each time, since a fixed one would let two members with a large database replace each other for ever. `status` shows each member's recovery step.

A tester then put the firewall on the member that becomes the only voter, and nothing served. If nobody joins that voter within 60 s, doubling, the cluster now restarts on another member from a copy of its disk (`test_only_voter_that_no_learner_reaches_is_replaced`).

**Cost.** A catch-up of over 15 s after a restart of all members can start over.

**Test.** `test_learner_that_does_not_catch_up_is_replaced` in `tests/store/test_etcd_recovery.py` times out at bbe796b. The testers' script passes.
