# Bug 419: a partitioned edge served a revoked or stopped camera until its grant ended

- Found by: a reading of the journal and the manual.
- Cause: only servers passed a statement to an edge. A timeout cannot help, because an edge must serve through an outage of the control plane, and by itself cannot tell that from a partition.
- Fix: cameras reach both sides. A camera's periodic poll now asks another server than its edge. If the statement is stricter than its previous one, it shows its edge the signed body. That lacks the revoked devices, so an edge that cannot fetch the whole statement within 6 s closes every session and refuses devices until it can.
- Rejected on paper: cameras that relay the whole list, of up to 6.4 MB.
- Cost: one more call per camera after each stop or revocation. A partitioned edge's cameras move, or give local results, even if the revocation was another camera's. An only edge's cameras now poll the accountants.
- Still open: an edge none of whose honest cameras reaches a current server. Nothing tells it of the change, so no fix is possible while it must serve through outages. The same holds for an altered camera that stays with the workers of an edge whose control process hangs; left to try for that: workers that stop without their parent's heartbeat.
- Tests: tests/pki/test_revocation_limits.py, with an expected failure for an edge without such a camera.
