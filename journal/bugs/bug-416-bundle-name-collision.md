# Bug 416: One name in two roles overwrote a bundle

**Found by** the round's opening testers.

**Symptom.** A person's monitor bundle replaced her operator bundle, which renewals then omitted.

**Cause.** The file name had no role.

**Fix.** Signing and renewing write `NAME@ROLE.bundle` if another role has `NAME.bundle`. A role in every file name was
rejected, because users' scripts install `NAME.bundle`.

**Cost.** Signing reads a bundle before it overwrites it.

**Test.** `tests/pki/test_operator_inputs.py`.
