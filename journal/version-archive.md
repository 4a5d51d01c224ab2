# Five years of versions

## Problem

A default round adds a manifest of 72 kB and a delta of 42 kB, so five years are 30 GB, against etcd's quota of 8 GiB. Rounds stopped after 14 months ([bug 123](bug-123-manifest-growth.md)). Every acknowledged version must stay.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Compression | Digests and noise do not compress. The digests alone are 12.6 GB. |
| Dropping the digests from old manifests | The deltas alone are 11 GB, and a manifest would no longer match its signed digest. |
| A larger quota | A returning member copies all of etcd before it counts, and etcd advises at most 8 GiB. |
| Segments that the coordinator packs and registers | Backup, restore, reconcile and the registry would each need a second path. |
| Writing every blob to two of three archives, and its reference to etcd | Each version's whole file is deleted later, so the archives would need garbage collection, which a rolled-back etcd makes unsafe. Two copies are also fewer than etcd ends with. |
| **References in etcd for old values, resolved below the store's interface** | Chosen. No client changes, and existing stores shrink by themselves. |

Files are named by their digests, so an old, empty or damaged archive can only lack values, and needs none of the supervisor's protocol. Nothing is deleted. One whole file in 512 is archived before its expiry, and then stays as garbage: 4% of the archive.

## What the first design missed

- **A restore writes faster than any sweep moves.** So while the store is incomplete, old values go to the archives before their keys are written.
- **A page of references is small, and its values are not.** The scan counts a reference as the size of its value, so pages are as before.
- **etcd visits every key of a range,** and the blobs had no boundaries, so a scan of 790,000 keys would be quadratic. Ranges among the blobs now end after 1,024 versions. This was changed on reading, and its gain was not measured by itself.
- **A lost value must not look absent.** The registry takes a missing blob for an expired one, so the error is of another type.

## Measurements

`benchmarks/store_history.py`, with all three members and the client on one host. Each column is one run. No host had the 90 GB for five years at full size.

| | 20,000 versions, a saturated Xeon | 30,000 versions (3.4 GB), 8 AMD EPYC cores |
| --- | --- | --- |
| In etcd | 487 MB | 494 MB |
| Writing, as a restore does | 226 s | 209 s |
| Reading and comparing every value | 159 s | 120 s |
| A member's anonymous memory | 398 MB | 414 MB |
| An empty member serves after | 3.3 s | 4.9 s |
| It has the archive after | 99 s | 230 s |
| The slowest of 170 charges a second: during the reading; the replacement | 3.7 s; 1.5 s | 2.0 s; 1.6 s |

A third run had the 262,800 versions of five years, with values of 1.1 kB. It wrote about 850 files a second, and read every value back rightly. The benchmark then failed on the scan's empty last page, which is fixed, so that run gave no figures.

**What stands in the way.** By extrapolation, five years take 17 minutes to back up, 31 to restore and 39 to copy to a new member, and every hourly backup holds all 30 GB. A backup should leave out what its base has, as it does for counts. Pages are copied one at a time, at 13 to 29 MB/s.
