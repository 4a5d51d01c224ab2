# Bug 126: a store that is rolled back with its witness serves

**Found by** a reading of the journal, history and manual. A copy of the whole data directory returns spent budget until a device shows a later grant.

**Cause.** Every piece of evidence on the machine returns with the copy.

**Open; no code was tried.** The machine's state then equals that of an ordinary restart after a long stop. Only a counter on another machine could tell them apart. Charging every stop as lost time would be sound, but would take budget at each restart.

**Tests.** An expected failure in `tests/administration/test_restore_bounds.py`.
