# Bug 769: Mosquitto outlived a killed `serve broker`

- Found by: a lead from reading the code; a developer reproduced it.
- Symptom: after SIGKILL, Mosquitto ran on. No client could reach it, because the killed process had held the port, but each such kill left one more process.
- Cause: only the orderly exit stopped the child.
- Fix: it starts with a parent-death signal, as etcd does.
- Cost: the broker needs `setpriv`, of util-linux.
- Test: `test_mosquitto_ends_with_a_killed_broker` in tests/pki/test_broker.py.
