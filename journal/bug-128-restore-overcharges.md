# Bug 128: a restore overcharges, and loses later versions

**Found by** a reading of the journal, history and manual. A camera of 15 frames/s pays four hours per hour, a known file stays local, and later trained versions and the log entries of line changes are lost.

**Cause.** Nothing outside the lost store records what happened after the backup.

**Open.** No code was changed, because each remedy breaks a promise:

- Any camera may have read a file at 60 frames/s meanwhile. A charge at 15 frames/s, corrected by the device's record of its spend (bug 113), returns budget if that disk is lost, which BUD-8 and BUD-13 forbid. A refund after the device's report trusts a disk that may be rolled back, and BUD-14 forbids refunds.
- A file's limit has no bound in time: each restart skips a block of reserved frames. So a finite limit could release a frame twice (DEV-11).
- Weights and log entries that only the lost store held cannot be recovered from a backup. Edges hold the serving model; recovering it from them would be a new command, which would save the training since an hourly backup.

No fix is left to try that keeps the promises.

**Tests.** Expected failures for the charge and the files in `tests/administration/test_restore_bounds.py`.
