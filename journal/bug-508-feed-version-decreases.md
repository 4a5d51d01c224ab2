# Bug 508: the feed's `model_version` decreased

**Found by:** one of the round's opening testers.

**Symptom:** After a rollback and a takeover by an edge that lacked the new version, the feed showed 1, 2, 3, 1.

**Cause:** A release names a digest, which that edge knew as version 1.

**Fix:** A device that loads an import, a rollback or unchanged weights requires that version of its edges. It probes its standby, closes a session whose heartbeat names a lower version, and opens none with such an edge.

**Alternatives and limits:** A version number in each release would change the datagram protocol. If the probe is lost and the primary dies within the next 20 s, the few releases before the first heartbeat's reply still get the earlier number. A camera that has not yet loaded a rollback to its own weights is labelled with the later number.

**Cost:** A camera whose only remaining edge lacks such a version gives local results, as it already did for new weights. A standby that lags by a poll interval is opened again.

**Test:** `test_device_keeps_no_standby_that_knows_a_rollbacks_weights_by_their_earlier_number`.
