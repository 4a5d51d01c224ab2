# A store put back from a copy

**Problem.** On release 0.1, copying `data/store` back took a device from rho 316 and revoked to 0 and active. It then released
the same 30 frames again.

**Evidence.** Signed grants and versions need a device that returns, and the change log needs an operator's command. Both leave
a period in which the copy serves. A witness file outside the store's directory closes that for the common case. It is written
after the commit and never synchronised, so it can only lag. Evidence from before the latest restore is ignored; otherwise a device
whose account a restore had lost could close the store repeatedly.

The change log holds transactions that may never have committed, so its entries alone prove nothing. A confirmation line now
follows each commit.

**How much to charge.** The first idea was the time since the store's last write. It is unsound: a copy that serves for a minute
before a device exposes it has a recent last write. But a directory is replaced only while its member is stopped, so the lost writes
lie in one of the gaps between a heartbeat and the next start. `reconcile` charges all gaps since the last restore. Each ordinary
restart adds its downtime and the 60 s clock margin.

**The restore's charge.** Release 0.1 charged 50 devices rho 0.526 of training for 91 s, although a round needs 200. The count of
accounts in the backup and the change logs now decides. The feature charge was the cap at 60 frames/s; the 10 s bound holds at any
rate, and gives 78 caps a second with a fixed camera's reference included, against 312 by frames.

**Rotation.** Rewriting stored versions with the new signing key would have left old backups unusable. The coordinator trusts
the store anyway, so it signs each stored statement again when it reads it.

**Memory.** The SQLite store grew by 1 to 2 MiB in ten minutes. Under 20 writes/s and a model every 15 s, its resident size rose by
1,944 KiB in the first 100 s, and by at most 32 KiB in the next 15 minutes. `sqlite3_memory_used` rose from 731 to 2,198 KiB and stayed
there: it is the writer's page cache, which SQLite limits to 2,000 KiB. Nothing was changed.

## Details that left the manual

These describe commit 9908dcd4.

### A store put back from a copy (storage.md)

A store directory that is replaced by an older copy, such as a disk snapshot, would give back budget that is already spent. The store therefore closes to all but operators as soon as it sees evidence of a write that it lacks. That evidence comes from SQLite's file `data/NAME.witness` or its counterpart in `$XDG_STATE_HOME/dpsplit/witnesses/` (by default in `~/.local/state`, and skipped if that is not writable, as under the example systemd unit), from an operator's change log, or from a grant or model version that a device holds.

Stop the members and put their current directories back, or run `dpsplit reconcile`, which repeats the logged actions and charges for the lost time. It first saves the store in `data/operator/NAME/`; after an interruption, repeat it on the same machine. If operators signed different fleet statements before and after the rollback, `reconcile` and `restore` sign one with every revocation of both, and a stop or pause stays unless a resume followed it, by over 60 s if another operator gave it. If all evidence was rolled back together with the store, as by a snapshot of the only machine, nothing can detect the copy, and you must run `dpsplit reconcile --force` yourself. An etcd member that rejoins a closed store keeps its earlier data in `replaced-TIME/`.
