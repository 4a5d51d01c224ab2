# Bug 852: a disk's read errors were taken for damage

**Found by** a tester, in the fixes of bugs 729 and 217. After 6 s of EIO, an edge had skipped 53 intact reports, and 18 of 59 crossings were lost. A feed service called its intact database damaged until its restart.

**Cause.** SQLite reports EIO on a read as SQLITE_CORRUPT.

**Fix.** Such an error is a failing disk if the thread's `errno` says so. The edge then repeats the read. A report that stays unreadable for 10 minutes while writes work is skipped, so that a bad sector blocks no later one. Probing another page was rejected on paper, since the kernel's cache would answer it.

**Cost.** A bad sector delays the backlog behind it by 10 minutes.

**Test.** `test_read_errors_skip_no_report_unless_they_last` in `tests/edge/test_report_disk_faults.py`.

## Errors of over 10 minutes

The skipped reports were still lost for good, because a service kept one number per run. Two remedies failed on 20 reports.

| Prototype | Gain | Loss |
| --- | --- | --- |
| No timeout | 20 reports arrive after 11 minutes of errors, against 2 | Behind a lasting error, no readable report arrives in 24 hours, after which they expire |
| The skipped reports are offered again as a new run | A service that lacked them counts 20 crossings, against 2 | One that had them, as from its peer, counts 38 |

**Fix.** A service records the gaps of each run, in the transaction that passes over them, and lists them in its polls. The edge retries its skipped reports, and serves those that it can read. Storing one removes it from its gap, so it counts once. A peer's copy doubles nothing, since copies merge with a service's own sums by their maximum. A skipped report is granted to a publisher like any other, and that grant lasts while the report is in its gap. A full disk deletes no report that is in the gaps of all services.

The edge decides when to retry, and not each service. A cursor for each service was rejected on paper: two services could then hold different reports with equal coverage, which hides a lower answer. After a failed retry, the edge pauses for 100 times its duration, and at least 1 s, since a bad sector can block a disk for seconds.

On real processes, with two services and a broker, reads of the edge's file failed with EIO for 630 s, and 54 reports were skipped. One run each:

| Version | On the edge | Counted by each service | MQTT events |
| --- | --- | --- | --- |
| Before | 62 | 41 | 41 |
| After | 64 | 40 during the errors, and 64 within 15 s of their end | 64, none repeated |

**Cost.** One optional table, and two optional message fields. Up to 6 s after a gap stay missing time, although their crossings count. A service keeps 200 gaps per run. A report that is unreadable until it expires is lost, as it is with a lost disk.

**Tests.** `tests/feed/test_late_reports.py`.
