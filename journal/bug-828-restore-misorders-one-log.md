# Bug 828: a restore misordered one operator's changes after a clock correction

**Found by** a tester of the fix of bug 824. An operator set `accurate` with a fast clock, and `strict` after its correction. The restore gave `accurate`.

**Cause.** All changes were sorted by their times, although the order of one log's lines is certain.

**Fix.** The logs are merged, which keeps each one's order, and a later line of a log replaces an earlier one's profile.

**Open.** The tester also had two operators set `strict` and then `balanced` within 60 s, which gives `strict`. Their clocks may differ by that much, so the order is unknown. The stricter profile stays, and the manual states that rule. An expected failure shows it. Left to try: the restore could name such cameras.

**Test.** `test_restore_keeps_the_order_of_one_log_after_a_clock_correction` in `tests/administration/test_logged_changes.py` fails without the fix. The tester's script passes.
