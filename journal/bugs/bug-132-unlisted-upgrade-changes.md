# Bug 132: changes since 0.2 were not listed

**Found by** the round's opening testers. Nine JSON fields and two options are gone, and a camera that was planned for one year shows five.

**Cause.** The upgrade table omitted them. Release 0.2 stored only the planned frames, so one year of 24 hours a day and five years of 4.8 hours are the same account.

**Fix.** The upgrade table of 0.3 lists the fields and options. They do not return, so the testers' script, which asks for them, still exits 1.

**Open; no fix is possible for the lifetime.** 0.2's log holds the same totals as the account (`_LOGGED_FIELDS` at 8aa761b), so nothing records it. A raise by name can state it. A second review of `Account` at 8aa761b found no lifetime, daily hours or enrolment time in it. Assuming full days instead would show the one-year plan rightly and the 4.8-hour plan wrongly, so it would only move the error.

**Tests.** An expected failure in `tests/accountant/test_frozen_ledger.py`.
