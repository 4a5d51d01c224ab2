# Bug 514: withdrawn weights could return (partly fixed)

**Found by:** a reading of the journal and the manual. A developer added the case of a restore.

**Symptom:** After `--withdraw-earlier`, `--watch` signed the withdrawn weights again if a hostile coordinator committed them, or if a restore made them the latest version. Hostile servers can also give them to a camera that has lost its disk.

**Cause:** A withdrawal named only a serial number, and the approver kept no record of what it had signed.

**Fix:** The key directory keeps a keyed count sketch of each signed model's coefficients, and the serial number of its own last withdrawal. Under the key's lock, the approver refuses a version that is twice as near to withdrawn weights as to the reference, unless a person names that version. It also records a serving model that it did not sign itself, which covers an approval of release 0.3 that a restore brings back. A directory that predates a withdrawal signs nothing unattended.

**Alternatives and limits:** A list of digests misses a copy with one changed bit. Whole vectors would take 2.4 GB a year, and the sketches take 14 MB. "Nearer to the withdrawn weights than to the reference" was rejected on paper: the coefficients forget their past, so honest versions end up equally far from both, and about half would be refused. A server that adds as much noise as half the distance to the reference has new weights, which only the measurements judge (bug 513). Of the models that release 0.3 signed, only a serving one is recognised.

**Cost:** If honest rounds learn withdrawn weights again, a person must approve once.

**Open:** A camera with an empty disk, whose every server is hostile, receives the same bytes as before the withdrawal, so it cannot act differently. Only a trusted clock with expiring approvals, or an approval key that is online, would tell the two apart. Both stop every camera when the approver is away. Replacing the key in the cameras' configuration does withdraw the weights.

**Tests:** The last five in `tests/rounds/test_approval.py`. The one on an empty disk is expected to fail.

**Left to try:** nothing that keeps the approval key offline.
