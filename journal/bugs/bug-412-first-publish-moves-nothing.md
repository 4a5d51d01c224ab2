# Bug 412: the first `fleet publish` moved no server

- Found by: the round's opening testers.
- Symptom: after a move before the first statement, the command listed nothing and exited 0, and hosts kept the old address. Repeating it did not help.
- Cause: a host keeps its file's address unless a statement retires it, and a statement retired only its predecessor's addresses.
- Fix: `init` records its addresses in the first operator's `initial-servers-1.json`. `fleet publish` lists and retires those that are no longer configured, also after an enrolment has signed the first statement.
- Rejected: retiring them in every first statement. An operator who reaches the servers through forwarded ports would then move the whole fleet by enrolling a camera, without a prompt.
- Limit: nothing knows the first addresses of a deployment from an earlier release. Its upgrade needs one `fleet publish` before a move, and the command prints a note if it has no earlier addresses.
- Cost: a first `fleet publish` after an edit of the addresses now asks.
- Test: `test_publish_retires_an_address_that_no_statement_has_named` in tests/pki/test_server_moves.py.
