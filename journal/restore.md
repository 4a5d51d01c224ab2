# What a restore must assume

**Problem.** A backup lacks the charges, numbers and operator actions that followed it. Loading it as it is gives back
spent budget, lets a round be unmasked twice, and leaves edges ignoring versions below the ones they hold.

## The charge

| Bound on one device's spend | Cost of a one-hour-old backup, at the defaults | Verdict |
| --- | --- | --- |
| The whole budget | Five years | Needs no assumption, but ends the fleet's work, and the operator would raise every budget blindly |
| Token-bucket rate at `fleet.fps` | One hour | Too small for a device whose own configuration has a higher rate or frame rate |
| The cap at 60 frames/s, the most that a configuration allows | Eight hours | Chosen |
| The `accurate` cap at 60 frames/s for everybody | About eight days | Only covers a device that contradicts its own budget's profile |

The backup's spend already includes each grant in full. A device goes on spending its last grant after the store is lost,
which adds 90 s. Files were first read at any speed, and a device with frame limits was charged everything. That was both harsh
and unsound: a backup does not know of a device's first file. An enrolled device now reads at most 60 frames/s.

A repeated operator action carries the account's spend up to its own time. Adding the whole period's charge to that counted
the earlier part twice. Each snapshot of an account, the backup's and the logged ones, now gives a bound: its spend, plus the
charge for the rest of the period. The largest counts. A device within the assumed rate pays what its neighbours pay, and
one that exceeded it keeps the excess.

Training is the expensive part. The planner's real charge is at most 1/64 of a budget when no end is planned, but the
budget does not trust the coordinator, so the bound is the largest charge that a device accepts: a quarter of the cap,
rho 0.263, in every round. 31 rounds exhaust the default budget. The helper's last answer cannot tighten this, because an
aborted round is charged too. `--stopped-at` keeps a long outage out of the charge.

## Numbers

A fixed jump fails on the second restore of one backup, which would reuse the first restore's numbers. Each jump is
therefore proportional to the backup's age, at a rate that operation cannot reach: 1 version and 1 round per second, and
10,000 incarnations. Unix time as the version number would do that too, but gives ten-digit versions for ever.

My first version signed the new model version in the restore command, which needed the authority's keys. It now writes
a marker, and the coordinator commits the version before it serves.

## Operator actions

A warning about lost revocations would leave a stolen camera accepted under the defaults. Worse, a camera enrolled after
the backup would be enrolled again with a full budget, and a raise that is repeated by hand after the charge was clipped
to the old budget gives spend back. Charging every later enrolment for ever would punish new cameras. Instead each
operator command appends its writes to a file on the operator's disk before it sends them, and the restore merges that
file before it charges. The remaining gap is the loss of that file together with the store.

## Atomicity

A restore takes thousands of transactions, and a coordinator that meets an empty store commits version 1. Building the
files offline works for SQLite but not for three etcd machines. So a store serves other roles only if it holds
`store/complete`, which `init` writes first and a restore writes last. The key is never removed, so a server reads it once.
The inverse marker, "restoring", could be written again by an etcd member that starts late.

The writes were first unconditional, 4,096 at once, and never repeated. A slow store failed them on the client's 3 s queue
limit, and one that had timed out could arrive after a later restore. Each now compares the revision of `store/fence`, which
the last transaction deletes, so it is safe to repeat. They are sent one batch at a time. For 40,000 accounts, with the start
of the store, that took 3.5, 3.5 and 3.6 s against 5.2, 5.2 and 5.0 s on SQLite, and 6.2, 5.4 and 5.9 s against 6.8, 6.2 and 6.2 s on etcd.

## Measured before the fence

40,000 accounts and 100 MB of models (128 MB file), one run each, whole command, load average above 50:

| | SQLite | etcd |
| --- | --- | --- |
| `dpsplit backup` | 3.6 s | 4.6 s |
| `dpsplit restore`, with the start of the store | 13.7 s | 9.6 s |

## Later rules

- A command that was killed or timed out may or may not have committed. The next command on that machine finds out; otherwise the restore charges as if it had. It skips an action that a later one shows to have failed.
- A camera keeps its latest profile. If two changes within 60 s were logged before version 0.4, or on both sides of a rollback, the stricter one stays.
- A round is charged at the most that a coordinator plans; [budgets in epsilon](budget-unit.md) says why.
- A frozen ledger is unchanged, unless the backup and every logged change of that camera precede the upgrade. Then it is charged the most that the earlier release could spend.
- Versions, rounds and approval serial numbers continue from the count of seconds since 2025, and above those of every logged restore. Incarnations continue from 10,000 times that.
- `--stopped-at` is refused if a change log confirms a change of an account over 60 s later.
