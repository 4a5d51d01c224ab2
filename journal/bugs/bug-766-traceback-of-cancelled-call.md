# Bug 766: a cancelled call could print a traceback

- Found by: a developer, in a test run after the fix of bug 422.
- Symptom: a revoked operator's command printed "Fatal error on SSL protocol" with a traceback before its own error, in 2 of 22 runs under load.
- Cause: uvloop writes TLS data to a closed transport and logs the RuntimeError, probably for a call that the command's exit has cancelled. Five attempts to trigger it at the end of a handshake failed, so the test injects the logged error. The fix of bug 422 probably made it more frequent: one of three concurrent calls now has an open connection, and fails while the others connect.
- Fix: the event loops of commands and servers do not log this one error. The connection is already closed.
- Cost: none.
- Test: tests/cli/test_cancelled_connections.py.
