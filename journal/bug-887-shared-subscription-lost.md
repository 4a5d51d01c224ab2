# Bug 887: a restart of the broker drops a shared subscription (open)

- Found by: a tester.
- Symptom: a reader of `$share/billing/dpsplit/crossings/#` with a persistent session was away during a clean restart, and got 0 of 48 later crossings. A reader of the plain topic got all. Its CONNACK says that the session is present, so a reader that subscribes only for a new session gets nothing from then on.
- Cause: `persist__subs_save` in Mosquitto 2.0.11 writes only a topic's plain subscriptions. The session and its queue are saved.
- Test: the expected failure `test_shared_subscription_outlasts_a_restart` in tests/pki/test_broker_sessions.py.

Left to try, and not prototyped: the proxy could read each reader's SUBSCRIBE and UNSUBSCRIBE packets, save the shared filters with the session, and subscribe again at the start. It could also refuse such a filter in a persistent session, which would break readers that work between restarts.
