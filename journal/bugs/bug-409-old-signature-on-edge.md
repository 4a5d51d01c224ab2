# Bug 409: an edge kept a retired signature of its model

**Found by:** one of the round's opening testers.

**Symptom:** If the edge restarted before the coordinator after `rotate switch`, a camera at `rotate finish` refused its model and stayed local.

**Cause:** An edge fetched a version's signed statement once, and its transfers were identified without the signature.

**Fix:** While its credentials name a second coordinator key, an edge compares the signature at each poll, and offers and stores the new one.

**Cost:** During a rotation, one more call per edge and poll. A download that moves between an edge of 0.3 and a new one starts again.

**Test:** `test_edge_offers_the_coordinators_new_signature_during_a_rotation`.
