# Bug 979: a restore with several logged models failed on a slow link

**Found by** a tester, by reading. With 18 MB of logged weights and a link of 10 Mbit/s, a restore in the test harness failed with "no answer within 7 s", and left the store closed.

**Cause.** The restore bounded its batches by keys only. A backup's pages are small, but all logged weights went out at once, and shared the link while each had its own timeout.

**Fix.** A batch also ends at 1 MiB. The same restore then completes.

**Test.** `test_large_values_are_sent_in_batches_of_bounded_size` in `tests/administration/test_restore_bounds.py` fails without the fix.
