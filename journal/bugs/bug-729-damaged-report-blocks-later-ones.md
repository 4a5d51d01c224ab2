# Bug 729: a damaged page of `reports.sqlite` blocked the later reports

**Found by** a developer, by reading. A test with one zeroed page could read none of 20 reports.

**Cause.** One query read all rows, and every poll began again before the damaged one.

**Fix.** Rows are read one by one, through the index. A damaged one is logged and leaves a gap, whose time is missing.

**Test.** `test_a_damaged_page_keeps_no_later_report_from_being_read` in `tests/edge/test_report_disk_faults.py`.
