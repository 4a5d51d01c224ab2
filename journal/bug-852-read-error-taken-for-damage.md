# Bug 852: a disk's read errors were taken for damage

**Found by** a tester, in the fixes of bugs 729 and 217. After 6 s of EIO, an edge had skipped 53 intact reports, and 18 of 59 crossings were lost. A feed service called its intact database damaged until its restart.

**Cause.** SQLite reports EIO on a read as SQLITE_CORRUPT.

**Fix.** Such an error is a failing disk if the thread's `errno` says so. The edge then repeats the read. A report that stays unreadable for 10 minutes while writes work is skipped, so that a bad sector blocks no later one. Probing another page was rejected on paper, since the kernel's cache would answer it.

**Cost.** A bad sector delays the backlog behind it by 10 minutes. Read errors that last longer, while no write fails, still lose the reports that they hit.

**Test.** `test_read_errors_skip_no_report_unless_they_last` in `tests/edge/test_report_disk_faults.py`. The expected failure beside it shows that loss, which is open.
