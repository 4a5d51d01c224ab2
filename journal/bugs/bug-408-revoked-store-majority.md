# Bug 408: Successive revocations removed every store member

**Found by** the round's opening testers.

**Symptom.** Three commands revoked one member each, after which no command reached the store.

**Cause.** The guard counted only the names of one command.

**Fix.** It counts every member without a valid key, in the statement that the commit replaces
(`StatementChange.check_previous`). A member counts as valid again once it answers with a new key. The first fix also
counted a key that was certified but not installed.

**Cost.** None.

**Test.** `tests/pki/test_concurrent_operators.py`.
