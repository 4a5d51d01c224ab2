# Bug 828: a restore misordered one operator's changes after a clock correction

**Found by** a tester of the fix of bug 824. An operator set `accurate` with a fast clock, and `strict` after its correction. The restore gave `accurate`.

**Cause.** All changes were sorted by their times, although the order of one log's lines is certain.

**Fix.** The logs are merged, which keeps each one's order, and a later line of a log replaces an earlier one's profile.

**Two operators.** The tester also had two operators set `strict` and then `balanced` within 60 s, which gives `strict`. Their clocks may differ by that much, so the order is unknown. But the store does know it, since each change is a compare-and-swap of the account. The account now counts the changes of its profile, and within the 60 s the higher count wins. The count is not used beyond that margin: after a restore without its log, an abandoned branch can have a higher count than the live one. Equal counts, and logs without one, still give the stricter profile. `test_restore_keeps_the_later_of_two_operators_profiles` covers both directions, with the second clock right and 30 s slow.

**Test.** `test_restore_keeps_the_order_of_one_log_after_a_clock_correction` in `tests/administration/test_logged_changes.py` fails without the fix. The tester's script passes.
