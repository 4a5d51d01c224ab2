# Bug 771: an interrupted `offloading resume` undid a later, confirmed stop

- Found by: a tester.
- Symptom: the operator's link failed just before the commit of `resume`, and she ended the command. `offloading stop` then exited 0. Five seconds later TCP delivered the dead command's commit, and the fleet offloaded again.
- Cause: a command that found its value already stored wrote nothing, so the revision that the commit in transit compared stayed current.
- Fix: both switches always sign a new statement. The same mistake let a delayed `enroll sign --replace` undo a repeated `revoke`, which now writes the account again. Other revocations and the approval serial only grow, and `fleet publish` always signed.
- Cost: a repeated command takes a statement number and a log entry.
- Tests: the two `test_delayed_` tests in tests/pki/test_concurrent_operators.py.
