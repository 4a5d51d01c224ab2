# Bug 415: `fleet publish` removed a server that it had not listed

**Found by** the round's opening testers.

**Symptom.** A server that another operator published during the prompt was removed.

**Cause.** The command read the statement again after the prompt, and did not compare it with the listed one.

**Fix.** `StatementChange.check_previous` refuses the commit if the published servers have changed.

**Cost.** The operator repeats the command.

**Test.** `tests/pki/test_concurrent_operators.py`.
