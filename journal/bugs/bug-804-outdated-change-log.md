# Bug 804: a restore accepts an outdated copy of a change log

**Found by** a developer, while fixing bug 108. A copy that reaches back to the backup, but lacks its own end, looks like the log of an operator who has not acted since. With `--change-log-lost`, a restore within minutes of other restores can also repeat a number, because only the clock bounds it.

**What covers it.** The servers keep the latest fleet statement, and so its revocations and switches. A camera that is enrolled or opened again brings its own record of its spend (bug 113), which `test_device_that_is_enrolled_again_keeps_its_spend` shows.

**Open.** The lost enrolments and raises must be repeated by hand, and nothing names them. A prefix of a log is itself a valid log, so no check of the file can tell. Every input of the restore then equals that of a fleet in which the lost action never happened, so no fix is possible with these files.

A signed, recent end mark from each operator's machine was rejected. A machine that can sign one can also hand over its current log. The copies exist for the machine that is lost, and the mark would make a restore refuse exactly those.

**A second review of that argument.** It holds for the backup and the logs. A surviving edge is one more input: its fleet statement can have a higher number than any in the logs. But enrolments and raises sign no statement, and the changes that do are the ones that the servers already keep. Signing one for every action would let a restore refuse such a log while an edge answers. It could not return the action, and a restore on one machine runs with every server stopped. This was not prototyped, and no fix for the loss itself is left to try.

**Test.** An expected failure in `tests/administration/test_restore_bounds.py`.
