# Bug 765: edges served one grant again in every new session

- Found by: a tester, with a faulty client. The product's own camera does not do this.
- Symptom: a client that stated its cumulative spend from 0 again was served epsilon 2,960 within a minute, on a budget of 400.
- Cause: an edge checked that the spend grows only within a session.
- Fix: a worker reports each closed session's spend. The edge keeps that of each device's latest run, and the run's next session continues from it.
- Still open: another edge, a restarted edge and a replaced worker know nothing of that spend, a replacing session learns it up to 0.5 s late, and an earlier run's grant is not tracked. A complete check needs state that all edges share on the frame path, where they must serve without the control plane. A later look found no complete fix within the promises. A camera must move to another edge with its unspent grant while its first edge and every accountant are down, and the second edge cannot tell that from a camera that has spent it. A share of the grant for each edge would cut the 10 minutes without a control plane to a fraction. The camera's privacy does not depend on this, since its altered software sees the frames.
- Tried: each edge sent the others its closed sessions' spends every second. The second edge then refused the reuse after 6.7 s. But no camera signs its spend, so an edge's word cannot be checked. After one false report, the other edge refused 20 of 20 releases of an honest camera, also in a new session. One faulty edge could thus lock every camera out of all 24. The reuse also continues between edges that are cut off from each other.
- No fix is left to try. A checkable report needs a signature in every release, which is a new protocol on the frame path, and would still fail in a partition.
- The same client is now served 792 by two edges.
- Cost: one entry per device in the edge's control process, and one worker command per repeated session.
- Tests: tests/edge/test_grant_reuse.py, with an expected failure for the other edge.
