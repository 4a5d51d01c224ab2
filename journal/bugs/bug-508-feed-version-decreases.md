# Bug 508: the feed's `model_version` decreased

**Found by:** one of the round's opening testers.

**Symptom:** After a rollback and a takeover by an edge that lacked the new version, the feed showed 1, 2, 3, 1.

**Cause:** A release names a digest, which that edge knew as version 1.

**Fix:** A device that loads an import, a rollback or unchanged weights requires that version of its edges. Before it activates that version, it probes its sessions for up to 1.5 s, and closes each one that has not confirmed the version. It opens none with such an edge.

**Alternatives and limits:** A version number in each release would change the datagram protocol. The first fix sent one probe and did not wait for its reply, so a lost probe and a takeover within 20 s still mislabelled a few frames. A camera that has not yet loaded a rollback to its own weights is labelled with the later number.

**Cost:** A camera whose only remaining edge lacks such a version gives local results, as it already did for new weights. Such a version is activated 0.25 to 1.5 s later.

**Test:** `test_device_keeps_no_standby_that_knows_a_rollbacks_weights_by_their_earlier_number`, and `test_device_closes_a_silent_standby_before_it_names_a_rollback`.
