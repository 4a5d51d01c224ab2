# Bug 763: publishers sent tracks to a revoked broker

- Found by: a tester, in a check of the fix of bug 403.
- Symptom: after `revoke feed-broker --role monitor`, a restarted edge still published live tracks to that broker.
- Cause: the MQTT client verified the broker's certificate, but never compared its key with the revocations.
- Fix: edges and feed services compare it before each read and write, and end the connection.
- Cost: one parsed certificate per connection, and one set lookup per wake-up.
- Test: `test_publisher_leaves_a_revoked_broker_and_does_not_reconnect` in tests/pki/test_broker.py.
