# Who enforces the store's key prefixes

**Problem.** Each role may write only its own prefix, and 40,000 devices that start together need about 80,000
compare-and-swaps. One etcd transaction each is too slow, so they are batched as nested transactions.

**First plan: etcd's own access control.** A user per role, named by the certificate's common name, with each role's
process calling etcd through gRPC. Before building it I read `etcdserver/apply_auth.go` of 3.4.23.
`checkTxnReqsPermission` has cases for range, put and delete, and none for a nested transaction. Confirmed on Debian's
binary, with authentication on and a user that has no role:

| Request to put `accounts/a` | Result |
| --- | --- |
| In a transaction | `PERMISSION_DENIED` |
| The same transaction, nested in another | Succeeds, and the value is stored |

Every camera holds a certificate of the same authority, so one camera could have reset every budget. Avoiding nested
transactions in our own client would change nothing.

| Option | Verdict |
| --- | --- |
| A second authority for etcd's clients | Keeps cameras out, but a coordinator could still write accounts |
| Require a later etcd | Debian's package is what operators have, and the guarantee would depend on a patch level |
| The supervisor serves the SQLite store's procedures, and etcd listens on a Unix socket | Chosen |

One access check and one client now serve both kinds, clients use TLS 1.3, only the store process loads gRPC, and no
moment exists between bootstrap and `auth enable`. The price is one Python hop. I did not build the direct client, so
that price is not measured by itself; the rate below is 25 times the fleet's steady 700 updates/s.

## Batching

`benchmarks/store_speed.py`: one client process; an update is a read and a compare-and-swap of 400 bytes; 40,000 keys.
20 shared cores with a load average of 25 to 120, so these are lower bounds.

| | SQLite | etcd |
| --- | --- | --- |
| Updates/s, one call per request (2,000 keys) | 1,043 to 1,399 | 577 to 723 |
| Updates/s, up to 256 calls per request | 23,641 to 37,217 | 16,596 to 17,730 |
| The same, in an earlier run beside fault schedules | 13,071 to 21,997 | 16,651 to 17,992 |
| One update alone, median | 4.6 ms | 10.4 ms |
| Scan of 40,000 keys | 0.20 to 0.32 s | 1.0 s |

A batch starts when one of four request slots is free, with no timer, so a lone call does not wait.

- etcd evaluates every comparison of a batch before its first write. Two transactions in one batch could both pass a
  comparison that the first invalidates, so a batch ends before a key that it has written.
- Wrong first rule: no key twice in a batch. Every accountant transaction compares the one key of the offloading switch,
  so each batch would have had one item.
- A transaction is never resent. The repeat of one that committed fails its comparison, and the caller would conclude that
  nothing changed. After a failure the client finds a working member with a read, and only then sends the next batch.
- etcd answers a transaction with no operations from local state, so that read names a key.
- etcd limits a range by count, not bytes. A page asks for 8 keys, then for more while the values stay small.
- SQLite: a killed writer can leave a commit in the page cache that was never synchronised. The next process would serve
  it, and an accountant would sign a grant on it without writing. So the server checkpoints before it listens.

## Full disks

On a small tmpfs, with 200 kB values. SQLite (8 MB) refused the 39th write with "database or disk is full", and accepted
writes 0.1 s after the file system grew. etcd (200 MB each) lost a member at the 322nd write, and that member rejoined.
Both returned every acknowledged value.
