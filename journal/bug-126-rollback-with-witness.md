# Bug 126: a store that is rolled back with its witness serves

**Found by** a reading of the journal, history and manual. A copy of the whole data directory returns spent budget until a device shows a later grant.

**Cause.** Every piece of evidence on the machine returns with the copy.

**What covers it.** A camera on another machine closes the store with its grant. It now also raises its account to the spend that it has recorded (bug 113), which covers training charges, and a camera whose grant file is older.

**Open; no fix is possible** when the cameras' disks return with the copy, as on one machine. Every byte then equals that of an ordinary restart after a long stop, so no program can tell them apart. Charging every stop as lost time would take budget at each restart, which BUD-6 forbids.

**Tests.** An expected failure in `tests/administration/test_restore_bounds.py`.
