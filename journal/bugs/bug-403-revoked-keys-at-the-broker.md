# Bug 403: Revoked keys used the MQTT broker

**Found by** the round's opening testers.

**Symptom.** A revoked monitor read 98 live track positions in 15 s, and a revoked edge's message reached a valid
monitor.

**Cause.** The example Mosquitto checked only the certificate's authority and role.

**Fix.** `dpsplit serve broker` ends TLS, follows the fleet statement, and forwards each connection to a private Unix
socket of its own Mosquitto, one per role. A revocation closes open connections. Mosquitto's `crlfile` was rejected
without a trial: it needs serial numbers, which no release has recorded, and a file that someone copies after each
revocation. The example files are deleted, so the reproduction starts the new command.

**Cost.** One more process copies the feed; its CPU use is not measured. The broker must reach an accountant or an edge
to start. It retains no message.

**Test.** `tests/pki/test_broker.py`.
