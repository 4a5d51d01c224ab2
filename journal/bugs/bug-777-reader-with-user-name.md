# Bug 777: a reader that sent a user name got no message from the shipped broker

- Found by: a tester. It was a regression from the fix of bug 403.
- Symptom: `mosquitto_sub -u monitor` was admitted, and received nothing.
- Cause: the access rules had no `user` line, so Mosquitto applied them only to anonymous clients.
- Fix: since bug 776, the proxy replaces every client's user name with its role, and removes its password.
- Cost: none.
- Test: every session in tests/pki/test_broker_sessions.py sends the user name of another role.
