# Bug 883: an MQTT 5 session did not expire after a restart of the broker

- Found by: a tester. It was a regression from the fix of bug 776.
- Symptom: a session with an expiry of 10 s still queued crossings after 41 s.
- Cause: Mosquitto before 2.0.15 starts no expiry timer for a session that it loads. It also saves a connected client whose interval is 0.
- Fix: before it admits clients, the broker connects and disconnects once as each such session, with the remaining time as its interval. It acknowledges nothing, so the queue stays.
- Cost: the first messages of such a queue arrive with the DUP flag.
- Tests: `test_loaded_session_expires` and `test_expiring_session_keeps_its_backlog_in_order_across_restarts` in tests/pki/test_broker_sessions.py.
