# 40,000 devices that start together

After a depot's power cut every device opens a TLS connection, opens an incarnation and reserves its first block. The
target is 30 s for 40,000 devices on etcd with three accountants. An accountant is one process on one core, so that
allows 2.25 ms of CPU per device. `benchmarks/fleet_start.py` measures it, and checks each grant and each account.

The expected bottleneck was etcd. It never was: its three members and their supervisors used about 1.1 ms per device in all.

## The first run issued no grant in 150 s

The accountants were busy throughout. There were two causes.

**The handshake took 4.5 ms on each side**, although an ECDSA verification takes 0.08 ms. A native profile showed generic
elliptic-curve multiplication: the host's OpenSSL configuration lists P-384 first. Server CPU per handshake, in memory:

| Key exchange | ms |
| --- | --- |
| Host default | 4.3 to 5.0 |
| P-384 | 3.2 |
| P-256 | 1.5 |
| X25519 (chosen, set by clients only) | 0.9 |

That alone gave 21 grants in 90 s. The price is that our clients offer no post-quantum hybrid where OpenSSL has one.

**The accept queue was longer than the timeout.** 4,096 connections at 500 per second wait 8 s, and a client leaves after
3 s. In first-in, first-out order the server shook hands only with clients that had gone.

## Accepting under overload

One accountant, 13,333 devices, SQLite, X25519. One run each, three at a time on a machine with a load average of 90 to
220, stopped after 60 s. Only large differences mean anything. All rows but the last have the larger garbage collection threshold.

| Backlog | Close after | Accepted together | Granted | Seconds | Handshakes started |
| --- | --- | --- | --- | --- | --- |
| 4,096 | never | 16 | 1,285 | over 60 | 72,500 |
| 256 | never | 16 | 8,553 | over 60 | 37,200 |
| 1,024 | 500 ms | 1 | 8,350 | over 60 | 21,300 |
| 1,024 | 500 ms | 8 | all | 54.7 | 17,600 |
| 1,024 | 500 ms | 16 | all | 45.4 | 14,600 |
| 1,024 | 500 ms | 32 (chosen) | all | 42.9 | 15,100 |
| 512 | 250 ms | 16 | all | 47.9 | 19,000 |
| 512 | 250 ms | 32 | all | 46.2 | 16,900 |
| 1,024 | 500 ms | 32, default threshold | all | 54.9 | 17,500 |

- A short backlog alone was not enough. The likely cause is that a dropped connection attempt is repeated after 1 s, so
  many clients arrive with little of their timeout left.
- The kernel reports how long a queued connection has waited, and closing it costs no cryptography. The server does so only
  while 128 or more are queued, so a server that was paused for a second refuses nobody.
- With one connection accepted per turn of the event loop, store batches stay small: the store used 1.3 ms per granted
  device, against 0.33 ms with 32.

Longer client timeouts were not tried: they would slow every failover for the sake of one rare event.

## CPU per device

A profile then showed 46% in the handshake and 12% in garbage collection, which scans the objects of 13,000 open connections.

OpenSSL 3.0 parses certificates slowly. It also completes a certificate's chain from the trust store in each handshake, so
each device sent the root, and the server verified its own certificate every time. Server CPU per handshake, interleaved
in one process on the loaded machine:

| Change | ms |
| --- | --- |
| None | 1.32 |
| The server's certificate file includes its root | 1.20 |
| Devices are certified under a second issuer name, which they do not trust, so they send no root | 1.04 |
| Both (chosen) | 0.92 |

The whole benchmark on an otherwise idle 32-core AMD EPYC virtual machine, with 16 load processes:

| State | Seconds until all 40,000 hold a grant |
| --- | --- |
| X25519 and closing old connections | 37.5, 46.1, 51.7 |
| And a collection threshold of 100,000 objects, alternating with the above | 35.1, 36.0, 37.2 |

The two slowest runs of the first row coincided with CPU contention on the host, so the threshold's gain is nearer 4% than 22%.

The certificate change, with both versions side by side on the loaded machine (one accountant, 13,333 devices, one run):
39.4 s before and 33.4 s after, and 2.95 against 2.48 ms of the accountant's CPU per device.

On a fresh machine of the same kind, the final code took 33.3, 36.8 and 39.4 s, so **the target is missed**. Those runs did
not alternate with the earlier ones, and the slower two again met contention on the host, so they do not confirm the
certificate change's gain. Every run granted all 40,000 and charged each exactly once. Each accountant's core is busy
throughout, at 2.4 to 2.9 ms per device. By that figure four or five accountants would meet 30 s; this was not measured.

## Goodput with part of a core

`--competitor-count 4` shares the accountant's core with four busy processes, which left it 10 to 16% of that core. The
accountant then issued **no grant at all**. It accepted 32 connections per iteration of the event loop, a start takes many
iterations, and so every device timed out after its handshake had been paid for. One run each with 8,000 devices, cumulative:

| Change | Grants per second | CPU per grant, ms |
| --- | --- | --- |
| Before, or with the server below alone | 0 | |
| The next batch waits until the event loop is idle | 49 and 28 (two runs) | 3.1 and 5.4 |
| The backlog shrinks with each expired connection, which cut accepted connections from 24,700 to 5,300 | 33, and 14 on a busier machine | 4.3 and 6.9 |
| A batch scales with the fraction of a core, and the wait is limited to 3 ms of CPU per connection | 41 | 3.3 |

With 5,000 devices the final code gave 35, 42 and 41 grants per second at 3.1 to 3.5 ms, and 93% of handshakes ended in a grant.
The limit on the wait keeps a busy edge accepting. Sizing batches by their duration was rejected, because it would throttle that edge too.

## A server without aiohttp

The roofline per device is 0.4 ms of public-key operations (`openssl speed`: two X25519, one ECDSA signature, two
verifications, and the grant's signature). OpenSSL 3.0 takes 0.9 ms for the handshake in a loop, and 1.1 ms in the server,
which is 48% of a profile. The other half was spread over uvloop's TLS transport, aiohttp, the kernel and our code.

`TlsStream` lets OpenSSL use the socket directly, and `HttpConnection` parses with httptools. By themselves they gained
nothing measurable: 2.25, 2.42 and 2.57 ms per device before, and 2.37, 2.23 and 2.68 ms after, with admission and the shared
version read. Each connection now ran its handshake, identity and request in turn, and reading the identity took 0.10 ms in
place of 0.06 ms, which suggests cold caches. Further steps, alternating, with 5,000 devices at a load average near 48:

| State | ms per device |
| --- | --- |
| Before | 2.58, 2.33 |
| A batch's handshakes run back to back; collection threshold 10,000 | 2.36, 2.18 |
| And batches of 64, which halve the calls to the store | 2.01, 1.66 |

Against aiohttp with the same admission, side by side, that was 1.95 against 2.11 ms over four runs, so I returned to aiohttp.
At an accountant's full share of 13,333 devices that version missed the target, and I reversed the decision. Seconds until all
held a grant; the two entries of a column ran side by side on five cores each, with etcd:

| Server | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 30.1 | 28.8 | 35.4 | | | |
| aiohttp, admission, a fixed mmap threshold | 30.2 | 30.02 | 32.6 | 36.8 | 37.4 | 44.4 |
| `TlsStream` (chosen) | | | | 27.0 | 28.6 | 48.3 |
| The machine's load average | 15 | 25 | | 31 | 37 | 47 |

The noise is as large as the gain. In column 6 the load processes used twice their usual CPU, and up to 39% of handshakes were repeats.
With 40,000 devices on ten cores the load processes saturated, and neither version finished: 9,991 grants in 25 s before, and 5,605
in 90 s after. Admission protects a slow server, not slow clients.

On an idle 32-core machine, alternately, all 40,000 held grants after 37.5, 32.8 and 32.2 s before, and 26.7, 29.0 and 26.9 s after.
The accountants used 111, 96 and 94 CPU-seconds, against 79, 86 and 80. Only the newer benchmark pins each to a core.

Other effects:

- **Renewals.** An idle connection takes 25 KiB, against 44 KiB [and growing](accountant-memory.md), so a device keeps it for 300 s.
  2,000 devices that renewed together took 0.5 s and 0.28 ms of CPU each, against 3.3 s and 1.69 ms (one run).
- **An edge's failover.** One process served 855 downloads of 621 kB and 855 new connections. 95% of the latter were answered
  after 3.8, 3.0 and 3.7 s before, and 2.5, 1.8 and 2.5 s after. Peak RSS fell from about 220 to 65 MiB. Corking and the back-to-back
  handshakes took the CPU from 4.1, 4.1 and 2.8 s to 3.0, 2.9 and 3.1 s. Without downloads both versions take 1.3 to 1.5 s.

What failed:

- pyOpenSSL, for the OpenSSL 4.0 inside `cryptography`: 1.22 ms per handshake against 1.14 ms.
- Handshakes in two threads: 9.5 and 11.4 s against 11.9 and 12.6 s for 5,000 devices, but 3.0 ms of CPU per device against 2.1 and 2.4 ms.
- One read of the latest version for all concurrent starts saves two of a device's four reads, and its gain was within the noise.

## Not built

Worker processes inside one accountant would use more cores. Accountants are stateless, so listing two on one host in the
configuration does the same, and keeps one metrics endpoint per process.

## The load generator

With the production HTTP client, a failed attempt cost the load processes about 1 ms, and twelve of them saturated. The
benchmark keeps the production timeouts, failover and backoff, and replaces only the HTTP client beneath them.
