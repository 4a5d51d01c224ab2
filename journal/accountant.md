# The accountant and the operator's changes

The ledger must never lose a charge or count one twice, whichever accountant or store member fails. These are the choices
made for it. Unless a figure is given, an option was rejected by argument and not built.

## No cache of accounts

An accountant could keep the account that it last wrote and skip the read: a stale copy only fails the compare-and-swap.
That holds for requests that write. A repeated request writes nothing, so a replica would sign a grant for a run that
another replica had fenced or an operator had revoked. Every request therefore reads. In a profile of a fleet start, all
store calls together were under a tenth of the accountant's CPU, and TLS handshakes 46%, so a cache had little to gain.

## The fleet-wide stop is compared, not polled

Polling the switch leaves a window in which a grant rises after `offloading stop` has returned. Reading it with each
request narrows the window to the time between the read and the commit. Each transaction instead compares the revision of
`policy/switches`, which closes the window and needs no read while offloading runs.

This clashed with the store client, which ended a batch at any key named twice: every batch would have held one
transaction. It now ends a batch only at a key that the batch has written.

## Operators write to the store directly

The first plan was operator procedures on the accountant. Accountants would then need write access to the revocation list
and to the log that is meant to watch over budgets. With direct writes, `policy/` and `actions/` are closed to them, and
enrolment works before any accountant runs. The cost is that the operator's client links the ledger, and that a monitor,
which has no store access, needs one procedure for the summary.

A store transaction names at most 32 keys, so a bulk command commits 15 devices at a time, each batch with its own log
entry. It validates all devices first. `budget raise` takes totals, not increments: after a lost reply an increment could
be applied twice, and a budget cannot be lowered again.

## Frame limits of recorded sources

The table of limits must be bounded and must forget nothing.

| Option | Problem |
| --- | --- |
| Evict the oldest | The evicted file's frames can be released twice. |
| Fold evicted limits into one floor for all unknown sources | Safe, but a new short file is silently never offloaded. |
| One key per source | Every reservation of a file compares two keys, and a restore has a second kind of record. |
| Refuse source 1,001 with an error (chosen) | A device that has read 1,000 files needs a second account. |

A live camera has no entry. The identifier is keyed by the board's TLS key, so a replaced board starts afresh. That costs
budget and breaks no bound on spend.

## Renewal needs no store

Logging a renewal before signing it looked consistent, until the case of a store whose own certificate has expired: it
could never be renewed. A renewal certifies a key that the authority has certified before, and accounts and revocations
go by key, so it grants nothing new and is not logged.

## What the tests missed

Seven faults were planted by hand: no comparison of the account or of the switches, no key check, a stale revocation
list, a reservation without an open run, a second upload in a round, and no comparison in the operator's transaction.
The last one survived. Its test raced ten raises against ten reservations, and the reservations, being cumulative,
repaired the lost charge. The test now commits one charge exactly between the operator's read and write.

## Commands on 40,000 devices

One run each, on etcd, with a load average above 100 on 32 cores.

| Command | Seconds |
| --- | --- |
| `enroll sign --csv` | 28 |
| `enroll local --csv` | 42 |
| `enroll renew` | 23 |
| `revoke --csv` | 12 |
| `budget raise --all` | 8.5 |
| `privacy-report` | 5.4 |
| `budget show`, `status` | 2.3 |
| `revoke` of one device, `offloading stop` | 1.0 to 1.3 |

## Enrolment files and renewals

An enrolment file has at most 1,000 columns, and lines of 64 KiB. An existing account keeps its budgets, so `enroll sign` names such devices, and refuses a stricter profile until `dpsplit budget raise NAME --profile` has set it.

A renewal skips the keys that its machine knows to be revoked. No server sees the certificate of an operator or a monitor that has made no call in the last day, so `status` warns of its expiry only on the machine that holds `authority/` or those credentials.
