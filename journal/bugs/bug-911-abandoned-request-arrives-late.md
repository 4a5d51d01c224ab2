# Bug 911: an abandoned session request ended a working session

**Found by** a tester. After an outage of 16 s a camera offloaded again, and 12 s later lost its session for 1.5 s.

**Cause.** The device gave up its request after 2.5 s, but the kernel kept retransmitting it on the pooled connection. The edge took it for a new one. Bug 203 had the same mechanism, and its fix guarded only the changes of lines.

**Fix.** Every call sets `TCP_USER_TIMEOUT` to its own timeout, so the kernel ends a connection whose request is unacknowledged for that long, also after the process has exited. No call that could still succeed is affected. That covers every procedure, and so [bug 913](bug-913-stale-liveness.md) too. `SO_LINGER` was rejected on paper, since the TLS shutdown keeps the socket open for up to 30 s. A proxy or a paused server can still hold a request, so changes keep their own preconditions.

**Cost.** One system call per call over TCP.

**Test.** `test_request_is_not_retransmitted_after_its_timeout` in `tests/transport/test_rpc.py` fails without the fix, on both event loops. The tester's script passes with it.
