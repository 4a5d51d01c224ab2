# Bug 808: after a step back of the clock, a restore lost log entries of changed lines

**Found by** a tester of the fix of bug 128. Clocks that were an hour fast were corrected, a backup was taken, and a line was changed. After a restore the camera had that line, and `privacy-report` lacked its entry.

**Cause.** An entry's key starts with its time. The service copied entries from 300 s before its previous pass, so it skipped the first one after the step. It also detected a restore only by the loss of the highest key, which was dated in the future and was in the backup.

**Fix.** A pass starts no later than 300 s before the present. The service saves entries in the order of their revisions, and probes the newest saved key as well as the highest. The tester's script then passed.

**Cost.** After a step back, one more read of the store for each change of lines.

**Test.** `tests/feed/test_action_copies.py`. Both cases with a step fail without the fix.
