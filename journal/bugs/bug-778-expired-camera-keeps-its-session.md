# Bug 778: an edge kept serving a camera whose certificate had expired

- Found by: a tester.
- Symptom: 91 and 128 frames were offloaded later than 3 s after the expiry, until the grant ended.
- Cause: an edge checked the expiry on TLS calls alone, and a session needs none.
- Fix: each session keeps its certificate's expiry, and the edge closes the expired ones every second.
- Cost: one pass over the sessions per second in the control process.
- Test: `test_edge_closes_the_session_of_a_device_whose_certificate_expires` in tests/pki/test_certificate_expiry.py.
