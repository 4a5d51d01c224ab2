# Bug 123: manifests made backups fail

**Found by** the round's code review. With 150 days of manifests, a backup took 1,685 and 1,962 MiB in two members, and failed over 100 Mbit/s.

**Cause.** etcd loads the values of a `keys_only` range, with which a scan found its boundaries. The blobs were also read within one snapshot, which etcd keeps for 60 s.

**Partly fixed.** No boundaries are read among the blobs, and a backup reads them after its snapshot. It starts over if its serving weights expired meanwhile. In one run of the review's script, the members peaked at 64, 61 and 78 MiB, and the 1.57 GB took 19 s on loopback and 130 s over 100 Mbit/s.

**Open; not tried.** Manifests are never deleted, and fill the default quota in about two years.

**Tests.** `tests/administration/test_restored_models.py` has the fixed cases, which fail at bbe796b, and an expected failure for the quota.
