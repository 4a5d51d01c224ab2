# Bug 901: restarts were listed twice, or with wrong times

**Found by** a tester. All three cases also fail before the fix of bug 841, which was suspected.

| Case | Listed | Cause | Fix |
| --- | --- | --- | --- |
| An edge was down from 12 to 15 s, in an outage of both services | At 41 s and at 51 s, each with no length | Each service took the edge's first report for its start, and a poll just before for its last answer. | A report states the edge's uptime, and a poll of a new process leaves the old one's last answer. It is now listed once, from 12 to 15 s. |
| `feed restore` installed a backup from 3 s, and an accountant had been down from 61 to 64 s | From 3 to 63 s | The backup had the servers' last answers. | The restore leaves them out. Of two records with one end, the later start applies. |
| A rolling upgrade | One restart twice | A service copied its peer's record before its own poll saw the restart. | It adds no restart that it has copied. |

**A regression.** A tester restarted an edge while its link was down. The restart then ended at the process's start, and replaced an outage of 50 s by 5 s. A service that has watched the outage now ends the restart at the first report, as before.

**Cost.** One optional message field; an edge of release 0.3 is dated as before. A restored service, like one with a new disk, lists a restart since its backup only if a peer or another backup has it.

**Tests.** The last six in `tests/feed/test_incidents.py`.
