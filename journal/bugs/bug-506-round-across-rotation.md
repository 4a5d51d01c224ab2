# Bug 506: a round that was open across a rotation stopped all rounds

**Found by:** one of the round's opening testers.

**Symptom:** The round stayed open after `rotate finish`, also across a restart.

**Cause:** Its parameters had a retired key's signature, and the leader retried that error without a limit.

**Fix:** An open round whose parameters or invitations cannot be read or verified is aborted. A fixed round whose version cannot be built, as with an unreadable validation image, had the same fault; it now waits as long as for the helper, and aborts.

**Cost:** None.

**Test:** `test_open_round_under_a_retired_key_is_aborted` and `test_round_whose_version_cannot_be_built_is_aborted`.
