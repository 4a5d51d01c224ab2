# Making the servers smaller

**Problem.** The feed service, store, accountant, aggregation, protocol, transport and common packages had 12,500 lines, and the aim
was to remove 1,300. Every file was read. A scan of all names and message fields found no unused function, and no unread field apart
from those of stored records.

| Change | Lines |
| --- | --- |
| Events are msgspec structs, in every package | -65 |
| One SQLite backend on the common file functions; one directory lock; an etcd request selects its own method | -145 |
| Each datagram header is declared once; wrappers that only passed values on are gone | -65 |

The aim is missed by about 1,000 lines. `benchmarks/store_speed.py`, alternating on three cores of a busy machine, with three
samples per run. One further run of each version exceeded the 90 s that it was given, and has no result.

| Updates/s | Before | After |
| --- | --- | --- |
| SQLite | 24,191 to 28,326; 21,115 to 31,760 | 22,850 to 26,995; 32,199 to 37,141 |
| etcd | 11,908 to 13,630; 9,715 to 10,591 | 11,548 to 12,766; 13,473 to 17,771 |

## Tried, and undone

Merging `store/backend.py` into `store/interface.py` saved 8 lines, and the longer import lists cost more than that.

## Considered, and not built

The sizes are estimates from reading.

| Candidate | Lines | Why it stays |
| --- | --- | --- |
| The event loop's TLS in place of `TlsStream` and `HttpConnection` | 200 | An edge's failover took 2.5 s in place of 3.7 s with them, and a third of the memory (fleet-start.md). |
| The listener's overload control | 60 | Accountants now take datagrams, but a district's devices still open their sessions together. |
| Hard links, `syncfs` and threads in `write_files_atomically` | 60 | The links and threads halve a rotation's writes (rotation-speed.md). |
| Copying a disk between etcd members | 100 | Members of two minor versions cannot restart without it (etcd-upgrades-and-space.md). |
| The frozen ledger, the unsigned statement and the feed's migration | 180 | Stored files of earlier releases need them. |
| One dispatch function for HTTP and datagrams | 10 | HTTP must refuse before it reads a body, and a datagram's caller is unverified until its handler has run. |
| One retry loop for replicas and the store | 10 | The store never repeats a transaction, and its timeouts grow (store-access.md). |
