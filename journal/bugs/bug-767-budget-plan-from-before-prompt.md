# Bug 767: a budget command committed a plan from before its prompt

- Found by: the round's opening testers, as a lead; a developer reproduced it.
- Symptom: while `budget raise --all` waited at its prompt, another operator chose a camera's total. The first command then raised that total, although `--all` leaves chosen totals out.
- Cause: the commit compared only the account's revision as of a second read, after the prompt.
- Fix: `budget raise` and `budget open` change no account whose totals, usage or revocation differ from the preview's. Spend may differ, because running cameras change it all the time.
- Cost: such a command exits with status 1, and is repeated.
- Test: `test_raise_does_not_overwrite_a_total_that_was_chosen_during_its_prompt` in tests/pki/test_concurrent_operators.py.
