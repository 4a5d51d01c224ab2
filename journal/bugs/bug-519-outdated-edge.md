# Bug 519: devices stayed on an old version

**Found by:** a reading of the journal.

**Symptom:** An edge that could not fetch a version from the coordinators kept its devices on the old one, for as long as no other edge had spare capacity.

**Cause:** Moving the devices was the only remedy, and coordinators were the only source of a version.

**Fix:** If the other edges' spare capacity is below its own frame rate, an outdated edge downloads the serving version from an edge that has it. It verifies the coordinator's signature, the digest and the approval. With enough capacity it still moves its devices, because they can join no round where they are.

**Alternatives and limits:** Moving devices to full edges would make other districts miss deadlines. An edge without the `[approval]` table accepts only the installed model from a peer. An approver without free CPU still delays a version, which the simulator's L2 counts too.

**Cost:** One whole model file between two edges per version, while the fault lasts. Three tests of moves now also cut the edge off from its peer, so that they do not depend on the peer's load.

**Tests:** The last two in `tests/edge/test_outdated_edges.py`.
