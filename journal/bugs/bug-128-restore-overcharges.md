# Bug 128: a restore overcharges, and loses later versions

**Found by** a reading of the journal, history and manual. A camera of 15 frames/s pays four hours per hour, a known file stays local, and later trained versions and the log entries of line changes are lost.

**Cause.** Nothing outside the lost store records what happened after the backup.

## The log entries: fixed

The operators' change logs cannot hold them, because a feed service commits a change of lines, also from the page. Each feed service already kept the lines themselves. It now also copies their log entries, within about a second, and writes back those that a restore has lost. Entries of sign-ins and acknowledgements are not copied.

**Cost.** A feed service reads the whole log once per start, and its last five minutes after each change. Its database grows by the size of those entries.

**Test.** `test_lines_that_were_changed_after_the_backup_outlast_its_restore` in `tests/feed/test_lost_disks.py`.

## The charge and the files: open

`experiments/store/restore_bounds.py` runs three prototypes with the product's ledger, device budget and restore, on a simulated clock. The backup knows a live camera of 15 frames/s. That camera then reads a file at the cap for an hour, and its disk is lost with the store. The present restore charges 288,000 frames.

| Prototype | Result | Breaks |
| --- | --- | --- |
| Charge at the account's own frame rate | 72,000 frames are charged. A file of 30 frames/s had released 108,000, and one of 60 frames/s 216,000. | BUD-8, BUD-13 |
| The same, with an accountant that grants no more than that rate | The bound holds: 71,999 frames leave. The other 33% of the first file, and 67% of the second, get no grant although the budget is not spent. | DEV-7 |
| Restore a file's limit as the backup's plus 60 frames/s | It holds for one run. With a restart every 10 s, which skips the reserved frames, 72,000 released frames lie above the limit, and could leave again. | DEV-11 |

A refund after the device's report was not built: it trusts a disk that may be rolled back, and BUD-14 forbids refunds. An operator who knows that no camera reads a file can pass `--max-fps 15`.

No fix is left to try that keeps the promises. Enrolling each device as live-only or as a reader of files would allow the second prototype, but is a new feature, which today's accounts do not record.

Weights that only the lost store held cannot be recovered from a backup. Edges hold the serving model; recovering it from them would be a new command, which would save the training since an hourly backup.

**Tests.** Expected failures for the charge and the files in `tests/administration/test_restore_bounds.py`.
