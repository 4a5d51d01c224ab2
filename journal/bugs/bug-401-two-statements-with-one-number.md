# Bug 401: During a rotation, a stop had no effect and a revocation was undone

**Found by** the round's opening testers.

**Symptom.** An operator without her `switch` bundle revoked a monitor after `rotate finish`. The other operator's
`offloading stop` then exited 0, the camera offloaded 151 of 151 frames, and his next statement undid the revocation.

**Cause.** The servers still trusted her key, and he did not. His command ignored the stored statement, and signed the
same number on his older copy. Servers confirmed a push by its number alone.

**Fix.** The statement records the rotation's step, and an operator who is two steps behind signs nothing. A command
ignores a stored statement only if the store's members have refused it too. A server does not confirm a different
statement with its own number. Two options were rejected without a trial: trusting the retired authority after `finish`,
which may be the leaked one, and believing a majority of servers, which would let servers alter a statement. The first
version read credentials without a number as step 1, which blocked a rotation that an earlier release had begun; their
keys now show the step.

**Cost.** The lagging operator must install her bundle before a stop or a revocation, so the reproduction now does that
after the refusal. The statement has two more optional fields. An operator's command of release 0.3 neither checks nor
keeps them.

**Test.** The first three of `tests/pki/test_concurrent_operators.py`.
