# Bug 128: a restore overcharges, and loses later versions

**Found by** a reading of the journal, history and manual. A camera of 15 frames/s pays four hours per hour, a known file stays local, and later trained versions and the log entries of line changes are lost.

**Cause.** Nothing outside the lost store records what happened after the backup.

**Open; no code was tried.** Any camera may have read a file at 60 frames/s meanwhile, so a lower charge could return spent budget. A device's own report would do, but needs a protocol that refunds a charge. Versions and line changes would need a second durable copy.

**Tests.** Expected failures for the charge and the files in `tests/administration/test_restore_bounds.py`.
