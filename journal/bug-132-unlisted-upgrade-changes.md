# Bug 132: changes since 0.2 were not listed

**Found by** the round's opening testers. Nine JSON fields and two options are gone, and a camera that was planned for one year shows five.

**Cause.** The upgrade table omitted them. Release 0.2 stored only the planned frames, so one year of 24 hours a day and five years of 4.8 hours are the same account.

**Open; no code was tried.** The fields and options belong in the upgrade table, and do not return. The lifetime cannot be recovered from the stored account; a raise by name can state it.

**Tests.** An expected failure in `tests/accountant/test_frozen_ledger.py`.
