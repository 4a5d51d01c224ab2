# Bug 885: with a second copy of `authority/`, `rotate finish` did not name a server that was revoked after `switch`

- Found by: a tester, by reading; a developer reproduced it.
- Symptom: the command exited 0, although the revoked accountant held the new signing key.
- Cause: it knew only its own copy's records. That copy lacks a server that the other one has enrolled. And if it repeats `switch` to catch up, it counts every revocation until then as earlier than `switch`.
- Fix: `rotate finish` also names the servers whose revocation follows the rotation's first `switch` in the operators' log. The log only adds names, so a store cannot hide one that the copy knows.
- Limit: the log is ordered by the operators' clocks.
- Cost: `rotate finish` reads the log.
- Test: `test_finish_with_another_copy_names_a_server_that_was_revoked_after_switch` in tests/pki/test_rotation_checks.py.
