# Five years of versions

## Problem

A default round adds a manifest of 72 kB and a delta of 42 kB, so five years are 30 GB, against etcd's quota of 8 GiB. Rounds stopped after 14 months ([bug 123](bugs/bug-123-manifest-growth.md)). Every acknowledged version must stay.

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

## Five years

No host had the 90 GB, so this run has the 262,800 versions with their records, and values of 1.1 kB in a memory file system. It shows what the number of keys and files costs, and nothing about disks. The machine was a Xeon with a load average of 30 to 65. Every value was compared, before and after the restore.

| Step | One run |
| --- | --- |
| In etcd; a member's anonymous memory | 299 MB; 979 MB |
| All members are killed, and serve again | 22 s |
| An empty member serves; it has the archive | 6 s; 173 s |
| The slowest of 170 charges a second: while all is read; during the replacement | 1.0 s; 0.14 s |
| A whole backup | 60 s, 750 MB |
| The next one, with `--base` | 8 s, 117 MB |
| A restore of that one | 315 s |

**Backups.** Each held every version: 30 GB an hour, after five years. One with a base now leaves out the versions of earlier files. A chain of hourly increments was rejected on paper: it needs 43,800 files, and each would hold its versions as whole files of 2.7 MB. So a backup keeps the last 4,096 versions, which by then are deltas, and becomes a file to keep only when it has 4,096 more. A restore can add old versions, so a base from before one counts for nothing.

| What else would have ended or grown | Result |
| --- | --- |
| Certificates expired after two years, and only the offline authority renews them. | Six years. Revocation is permanent, so the price is a lost key that nobody has revoked. Renewal by the servers would put the authority's key on them. |
| The logs of `dpsplit up` | Two files of 64 MiB for each process |
| Outcomes, the helper's answers, the store's gaps, counts | Already bounded |
| The approver: 272 bytes of sketch, and an entry in the log and the change log, for each version | Kept: 71 MB of sketches, and by estimate 400 MB more |
| `models list` and `privacy-report` verify every version. | Kept: about 80 s, by the cost of the signatures |

**Backups and a restore at real sizes.** Five years at real sizes have still not run: they need 120 GB and over an hour. These are 20,000 versions, or 2.3 GB, each with its approval's log entry, in one run on four shared Xeon cores. Every value was compared before and after the restore.

| Writing | Reading | A restart of all members | A whole backup | One with `--base` | Its restore |
| --- | --- | --- | --- | --- | --- |
| 73 s | 56 s | 6.8 s | 37 s | 13 s | 83 s |

| What would break at five years | Found by | Now |
| --- | --- | --- |
| A backup failed at one stall of the store. The command repeats it only within its first 10 s. | An earlier run of this size, on a saturated machine | Each page is retried for 10 s. |
| A backup's snapshot, with 525,000 records of versions and approvals and every camera's lines, had to be read in 60 s. | Reading | A running scan holds the compaction back, for up to ten minutes. |
| If an archive was slow, a restore left the old values in etcd, above its quota, until the next day's sweep. | Reading | That starts a sweep. |

That run restored four batches at a time, at 26 MB/s instead of 19. **We took that back.** It needed a looser bound in the test of [bug 979](bugs/bug-979-logged-models-on-slow-link.md), and the independent check showed why the bound was there: at 8 Mbit/s all four batches timed out, and left the store closed (bug 1361). The second and third change have only unit tests. The datagrams' counters and the certificates were read for limits within five years, and none was found.

**What stands in the way.** At real sizes, by extrapolation from that run, a restore takes 26 minutes at 19 MB/s, during which no grant is given, and a new member's archive 39. A new member copies one page at a time, at 13 MB/s. A restore should serve first and load the old versions afterwards, which needs a way to resume. The archive has been tested with killed processes, but not under power loss.

A member checks and repairs its archive at each start, and every 144 rounds.
