# Bug 123: manifests made backups fail

**Found by** the round's code review. With 150 days of manifests, a backup took 1,685 and 1,962 MiB in two members, and failed over 100 Mbit/s.

**Cause.** etcd loads the values of a `keys_only` range, with which a scan found its boundaries. The blobs were also read within one snapshot, which etcd keeps for 60 s.

**Partly fixed.** No boundaries are read among the blobs, and a backup reads them after its snapshot. It starts over if its serving weights expired meanwhile. In one run of the review's script, the members peaked at 64, 61 and 78 MiB, and the 1.57 GB took 19 s on loopback and 130 s over 100 Mbit/s.

With two years of manifests (105,120, or 7.65 GB) on three shared cores, a backup took 227 s. The members' etcd peaked at 159, 154 and 210 MiB of anonymous memory, their supervisors held 125 MiB at most, and the command 146 MiB. Each member had rejoined before, in 23 to 28 s. A first run had no such restart: writing the two years in four minutes had left 5.2 to 5.5 GiB in each etcd, and its backup took 294 s and added up to 486 MiB. That memory was freed a minute later, when a member rejoined. A restart of all members at this size was not run.

Above the quota, no accountant could write, so the rounds' history would have stopped every camera's offloading. Now no round opens above 85% of the quota, and `status` exits 1 until an operator raises it.

**Open.** With the weights of bug 517, default rounds stop after 1.2 years, by calculation. Compression cannot fix that. A manifest of 72.0 kB has 55.5 kB with zlib, 53.1 kB with LZMA and 52.0 kB in columns, and its digests alone are 12.6 GB in five years, against a quota of 8.6 GB. A default of 36 GiB would hold five years, but the test machine's disk does not hold three such members.

**Tests.** `tests/administration/test_restored_models.py` has the fixed cases, which fail at bbe796b, and an expected failure for the quota. `test_rounds_stop_while_accountants_can_still_write` is in `tests/store/test_etcd_maintenance.py`.

**A larger default was rejected.** Reading the restart for that size found [bug 709](bug-709-large-store-never-restarts.md). etcd's manual suggests at most 8 GiB, which is the default. And the quota is what stops rounds before they fill a disk: with 36 GiB, a member that is sized for the present default would fill its disk first, which stops every camera's offloading instead of the training.

No fix is left to try within this store. An archive of old manifests outside etcd would be a new replicated service.

**Fixed** later by [the members' archives](../version-archive.md).
