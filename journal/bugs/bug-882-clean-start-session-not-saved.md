# Bug 882: a restart lost the session of an MQTT 5 reader that had connected with Clean Start

- Found by: a tester.
- Symptom: a reader with a session expiry of a day and paho's default Clean Start got 2 of 64 crossings after a clean restart.
- Cause: `persist__client_save` in Mosquitto 2.0.11 and 2.0.22 saves only sessions whose last CONNECT had no Clean Start. In MQTT 5, the expiry interval makes a session persistent.
- Fix: for such a CONNECT, the proxy discards the earlier session in a connection of its own, and forwards the packet without the flag. The same run now gives 64 of 64.
- Cost: one more connection on the Unix socket for each such CONNECT.
- Test: `test_clean_start_discards_a_session_and_the_new_one_outlasts_a_restart` in tests/pki/test_broker_sessions.py.
