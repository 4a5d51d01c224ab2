# Bug 880: a damaged `mosquitto.db` kept the broker down

- Found by: a tester. It was a regression from the fix of bug 776.
- Symptom: after one flipped bit, three of three starts exited with "Couldn't open database", and no message named the file.
- Cause: the broker gave Mosquitto the file unchecked, and Mosquitto exits if it cannot load it.
- Fix: if Mosquitto exits before it listens, but starts without the file, the broker renames the file to `mosquitto.db.damaged` and logs an error. It then uses the previous save (bug 881), or starts without sessions.
- Limit: what only the damaged save held is lost. In the tester's run the broker was under a minute old and had no previous save, so it started, and its readers got 2 of 66 crossings. The file has no checksum, so damage inside a payload is not noticed.
- Tests: the tests of damaged files in tests/pki/test_broker_sessions.py, with an expected failure for the limit, which is open.
