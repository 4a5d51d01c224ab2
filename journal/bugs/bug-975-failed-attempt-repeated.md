# Bug 975: a reconcile repeated an attempt that had failed long before

**Found by** a developer, from a lead that came from reading the code.

**Symptom.** An enrolment or a replacement of a board failed with one key, and succeeded ten minutes later with another. A reconcile gave the account the first key, which locks the camera out. A failed `rounds pause` likewise replaced the stored fleet statement with the same number, which held a revocation. A plain restore did that too, if the failed attempt had the later time.

**Cause.** A reconcile repeats the logged changes within 60 s of every outage that the store has ever had, which is when commands fail. Only a confirmed enrolment in the same selection excluded an attempt, and the last statement won a tie.

**Fix.** The backup counts as evidence too. An unconfirmed write is skipped if the stored log has the account's enrolment or opening, or for other actions any later change of that account; another operator's must be 60 s later. An unconfirmed statement is skipped if the stored one has at least its number, or a confirmed one has the same. This also applies to the lines of earlier releases. The charge still counts every attempt.

An attempt that nothing contradicts is still applied and named: it may have committed in the lost time.

**Tests.** The last three in `tests/administration/test_logged_changes.py` fail without the fix.
