# Bug 852: a disk's read errors were taken for damage

**Found by** a tester, in the fixes of bugs 729 and 217. After 6 s of EIO, an edge had skipped 53 intact reports, and 18 of 59 crossings were lost. A feed service called its intact database damaged until its restart.

**Cause.** SQLite reports EIO on a read as SQLITE_CORRUPT.

**Fix.** Such an error is a failing disk if the thread's `errno` says so. The edge then repeats the read. A report that stays unreadable for 10 minutes while writes work is skipped, so that a bad sector blocks no later one. Probing another page was rejected on paper, since the kernel's cache would answer it.

**Cost.** A bad sector delays the backlog behind it by 10 minutes. Read errors that last longer, while no write fails, still lose the reports that they hit.

**Test.** `test_read_errors_skip_no_report_unless_they_last` in `tests/edge/test_report_disk_faults.py`. The expected failure beside it shows that loss, which is open.

Two remedies for that loss were tried on 20 reports.

| Prototype | Gain | Loss |
| --- | --- | --- |
| No timeout | 20 reports arrive after 11 minutes of errors, against 2 | Behind a lasting error, no readable report arrives in 24 hours, after which they expire |
| The skipped reports are offered again as a new run | A service that lacked them counts 20 crossings, against 2 | One that had them, as from its peer, counts 38 |

Left to try, and not prototyped: a service could list the gaps in each run and store late reports. Today it keeps one number per run, so that changes the protocol and the database.
