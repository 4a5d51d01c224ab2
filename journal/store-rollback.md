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

**Forks.** If operators signed different fleet statements before and after the rollback, `reconcile` and `restore` sign one with every revocation of both. A stop or pause stays unless a resume followed it, by over 60 s if another operator gave it. `reconcile` first saves the store in `data/operator/NAME/`, and an etcd member that rejoins a closed store keeps its earlier data in `replaced-TIME/`.
