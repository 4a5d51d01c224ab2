# Bug 419: a partitioned edge served a revoked or stopped camera until its grant ended

- Found by: a reading of the journal and the manual.
- Cause: only servers passed a statement to an edge. A timeout cannot help, because an edge must serve through an outage of the control plane, and by itself cannot tell that from a partition.
- Fix: cameras reach both sides. A camera's periodic poll now asks another server than its edge. If the statement is stricter than its previous one, it shows its edge the signed body. That lacks the revoked devices, so an edge that cannot fetch the whole statement within 6 s closes every session and refuses devices until it can.
- Rejected on paper: cameras that relay the whole list, of up to 6.4 MB.
- Cost: one more call per camera after each stop or revocation. A partitioned edge's cameras move, or give local results, even if the revocation was another camera's. An only edge's cameras now poll the accountants.
- Second fix: the workers of an edge whose control process hung only asked their cameras to move, and served any that stayed. They now close every session after 16 rate windows of 1 s without a command. They count windows and not time, so a pause of the whole machine closes none.
- Its cost: the cameras of a hung only edge give local results, and are not counted. With SIGSTOP for 30 s on the control process, a real camera offloaded throughout before the fix. After it, the camera offloaded for 15.6 s, and again 1 s after SIGCONT.
- Still open: an edge none of whose honest cameras reaches a current server. It receives the same messages as in an outage of the control plane, through which it must serve, so no rule can stop it in only one of the two. No fix is left to try.
- Tests: tests/pki/test_revocation_limits.py, with an expected failure for an edge without such a camera, and the last one in tests/edge/test_worker.py.
