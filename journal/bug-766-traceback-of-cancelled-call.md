# Bug 766: a cancelled call could print a traceback

- Found by: a developer, in a test run after the fix of bug 422.
- Symptom: a revoked operator's command printed "Fatal error on SSL protocol" with a traceback before its own error, in 2 of 22 runs under load.
- Cause: if a connection is cancelled just as its TLS handshake ends, uvloop writes to the closed transport and logs the RuntimeError. Any timeout or hedged call can do that. The fix of bug 422 probably made it more frequent: one of three concurrent calls now has an open connection, and fails while the others connect.
- Fix: the event loops of commands and servers do not log this one error. The connection has no caller any more.
- Cost: none.
- Test: tests/cli/test_cancelled_connections.py.
