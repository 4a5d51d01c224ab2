# Bug 608: the manual contradicted itself

**Found by** a reading of the manual, which listed ten pairs of sentences and one outdated figure.

**Cause.** One page stated a rule without the exception that another page gave, or kept a figure that its test had left.

**Fix.** Each short statement now has its scope, and no checked condition changed:

| Subject | Now |
| --- | --- |
| A takeover's time | 0.5 s throughout; 0.3 s is the silence that starts it, and 0.4 s a measurement |
| "Never costs a result" | The exception of D1, a killed device |
| `make demo` "checks every promise" | It names what the demo checks |
| "A private key never leaves the device" | With `enroll request` |
| Backups after a rotation | They restore, and their older signatures are invalid |
| The model after a restore | The latest approved weights of the backup and the logs |
| Counts of a `moved` camera | Missing first, then flagged |
| L4's 3 GiB | It keeps its limit, and says that months of rounds exceed it (bug 123) |
| The noise check's sensitivity | 2,520 releases, as in its test |

Permanent revocation, and counts that are current and stored once, contradicted the product and not only the text. They are bugs 405, 418, 225 and 226.

**Test.** None: the change is text.
