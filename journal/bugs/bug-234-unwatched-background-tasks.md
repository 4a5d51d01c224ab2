# Bug 234: a server's background task could end in silence

**Found by** the round's code review, with a malformed `feed.host`.

**Cause.** Nothing awaited the MQTT connection, the listeners or the follower of the fleet statement.

**Fix.** They start through `RoleHealth`, which logs an exception and makes the server unhealthy. The configuration refuses such a host (bug 402). An edge worker's reader needs no change: its end already replaces the worker.

**Tests.** `test_failed_connection_task_is_a_health_problem` and `test_failed_statement_task_is_a_health_problem` in `tests/clients/test_mqtt.py`.
