# Bug 521: approvals by `--watch` were not logged

**Found by:** one of the round's opening testers.

**Symptom:** `privacy-report` listed none of them.

**Cause:** Only the attended path logged its action.

**Fix:** `--watch` logs each approval, and signs nothing more until that has succeeded.

**Alternatives and limits:** A kill between the approval and its log entry still loses that entry, as in an attended approval.

**Cost:** One logged action per approved round.

**Test:** `test_watch_logs_each_approval`.
