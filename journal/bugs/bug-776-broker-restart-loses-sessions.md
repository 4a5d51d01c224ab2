# Bug 776: a restart of the shipped broker lost the queues of readers that were away

- Found by: a tester.
- Symptom: a reader with a persistent session got 41 of 76 crossings.
- Cause: Mosquitto ran without `persistence`, and was stopped with SIGKILL.
- Fix: it saves `mosquitto.db` in the broker's data directory, at its stop and every minute. The same run now gives 76 of 76.
- That setting alone would not do. By `persist_read.c` of 2.0.11, a saved session finds its listener by the port, which a Unix socket lacks, and a session without a listener is denied every message. So there is now one socket, and the proxy writes the client's role into CONNECT as its user name. It also prefixes a publisher's identifier, which then cannot take over a reader's session.
- A revoked key cannot connect, so its stored session is never served to it. That session stays, up to its queue's limit, until a monitor connects with its identifier and a clean session.
- Cost: with 50,000 queued messages of 5 kB, the broker stopped in 0.8 s. Each periodic save writes as much.
- Still open: a crash loses what was queued since the last save. No fix is left to try with Mosquitto 2.0. It acknowledges before it saves, also with `autosave_on_changes`, and each save writes every queue.
- Tests: tests/pki/test_broker_sessions.py, with an expected failure for the crash.
