# Bug 521: approvals by `--watch` were not logged

**Found by:** one of the round's opening testers.

**Symptom:** `privacy-report` listed none of them.

**Cause:** Only the attended path logged its action.

**Fix:** `--watch` logs each approval, and signs nothing more until that has succeeded.

**Alternatives and limits:** A kill between the approval and its log entry still loses that entry, as in an attended approval.

**Cost:** One logged action per approved round.

**Test:** `test_watch_logs_each_approval`.

**Open.** After such a kill, `--watch` never logs the approval that serves. The expected failure in `tests/rounds/test_approval.py` shows it.

**Left to try:** an unconfirmed log entry before the approval is published, as an import writes (bug 127).
