# Bug 881: on a full disk, the broker replaced its saved sessions with an empty file

- Found by: a tester.
- Symptom: after a restart on a full disk, a reader's subscription was gone. It got 0 of the 65 crossings that were counted after the disk had room again.
- Cause: `persist__backup` in Mosquitto 2.0.11 ignores the results of `fflush` and `fclose` and of writing clients and subscriptions, and then renames the new file. 2.0.22 ignores those of `fflush` and `fclose` too.
- Fix: the broker walks the chunks of the file that it starts from, and of each periodic save. It keeps a hard link to the last complete one, and starts from that if `mosquitto.db` is incomplete. The same run now gives 62 of 62.
- The first version looked for a new save only once a second. In a second script the stop came 0.7 s after the first save, and lost it. The broker now also checks before it stops Mosquitto.
- Limit: a stop on a full disk is like a crash (bug 776), because the queue has nowhere to go. A cut exactly between two subscriptions is not noticed.
- Cost: the disk holds two saves until the newer one is checked, and the broker reads the chunk headers of each save.
- Tests: `test_damaged_file_is_replaced_by_the_previous_save` and `test_periodic_save_becomes_the_previous_save` in tests/pki/test_broker_sessions.py, with an expected failure for the limit.
