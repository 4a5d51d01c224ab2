# Bug 422: commands kept calling the old addresses

- Found by: the round's opening testers.
- Symptom: after a published move, `devices`, `counts`, `privacy-report` and `sign-in` failed on another machine until `status` or `fleet show` had run there.
- Cause: they used the saved statement, and never asked for a newer one.
- Fix: `run_calls`, which the commands of operators and monitors share, first takes the statement of the first current server that replies.
- Cost: one call before a command's own, 0.1 s for each silent server before that one, and about 2 s if all are silent (by calculation).
- Test: `test_commands_on_another_machine_use_the_published_address` in tests/pki/test_server_moves.py.
