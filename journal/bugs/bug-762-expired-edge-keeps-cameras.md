# Bug 762: an edge with an expired certificate kept its cameras

- Found by: a tester.
- Symptom: cameras kept releasing to it beside a valid standby, and were charged. No feed service could connect to it, so nothing was counted.
- Cause: certificates are checked in handshakes, and a session needs none after its start.
- Fix: an edge whose own certificate is invalid closes its sessions and refuses devices, as a revoked one does.
- Cost: without another edge, cameras give local results from the expiry on.
- Test: `test_devices_leave_an_edge_whose_certificate_expires` in tests/pki/test_certificate_expiry.py.
