# Bug 880: a damaged `mosquitto.db` kept the broker down

- Found by: a tester. It was a regression from the fix of bug 776.
- Symptom: after one flipped bit, three of three starts exited with "Couldn't open database", and no message named the file.
- Cause: the broker gave Mosquitto the file unchecked, and Mosquitto exits if it cannot load it.
- Fix: if Mosquitto exits before it listens, but starts without the file, the broker renames the file to `mosquitto.db.damaged` and logs an error. It then uses the previous save (bug 881), or starts without sessions.
- That still lost what only the damaged save held, and missed damage inside a payload. The tester's broker had one save, and its readers got 2 of 66 crossings.
- Second fix: the broker writes a gzip copy of each complete save, also of the one at its stop. At its start it repairs the linked save in place from that copy, if the copy's checksum is right. A later save is another file, so an outdated copy never replaces it. The same run now gives 64 of 64.
- Cost: for a save of 256 MiB, 30 MiB of disk, 1.7 s after each save and at the stop, and 0.9 s at the start.
- Limit: damage still loses or changes crossings if the copy is damaged too, or is missing, as after a full disk or a kill just after a save.
- Tests: the tests of damaged files in tests/pki/test_broker_sessions.py, with an expected failure for the limit, which is open.

No fix is left to try: any number of copies on one disk can be damaged together.
