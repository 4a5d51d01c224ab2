# Sessions open with one datagram call

Supersedes the key exchange of `accountant-renewals.md` and the TLS sessions of `detection-transport.md`.

**Problem.** In [the first time table](time-table-1.md), half of an edge's control process was TLS: 558,000 sessions and 203,000 fetches of the statement. A session took four round trips (TCP, TLS, the request, a probe), so none opened at a round trip of 1.5 s. The accountant's datagram calls used a construction of our own, with a second format for version 0.3.

A wrong guess first: the statement's fetches looked like one per session. They were the poll of every device at 120 s, 40,000 x 660 / 120 = 220,000, each on a new TLS connection to a random edge. That poll is now a datagram call too.

## Options

Primitives in `cryptography` 50 on an idle Zen 5 core, in microseconds: P-256 key generation 17, point decoding 9, exchange 55, signature 30, verification 75; X25519 exchange 41; HPKE seal 106 and open 65; Ed25519 verification 118. The server's costs below are sums of those, not builds.

| Construction | Server | Forward secrecy | Our own code |
| --- | --- | --- | --- |
| Before, for accountants: static and ephemeral exchange, HKDF | 115 | After the hourly key ends | The key schedule, two formats |
| Noise IK on the certificates' keys | 290 | The reply at once; the request never | All of Noise: no maintained library has P-256 |
| Noise IK on an hourly key | 290 | The reply at once; the request after the hour | The same |
| Noise IX, which needs no known key | 235 | The reply at once | The request is readable, and a replay replaces a live session |
| HPKE and a signature, with the reply sealed by HPKE too | 255 | The reply at once; the request after the hour | Composition only |
| **HPKE and a signature, with the reply's key in the request** | **155** | After the hourly key ends | Composition only |

The last is the cheapest standard one, which matters to 400,000 cameras' first grants. Its price is that a dump of an edge's memory opens the sessions that began since the key was last replaced. Those hold releases, which that edge has read anyway.

The first call to a server within an hour takes a second round trip, for the call key. Only a long-lived key on the device would avoid it, and that key would end the request's forward secrecy. The server spends no public-key operation on that exchange, and standbys open ahead of need.

## Details that took a decision

- **The edge sees no certificate.** With one, the largest session request has about 1,370 bytes. The grant names 16 bytes of the key's digest and the certificate's end instead. The accountant used to believe a device's first statement of that end, since TLS checked it at the edge. It now asks for the certificate whenever the stated end is later than the verified one. The largest request to an accountant has about 10 bytes to spare.
- **Deadlines are ages of the call key,** so no wall clock matters, and a step of one cannot revive a request. The age is signed with the key, every 100 ms at most: an unsigned one would let the network make a device postdate its request.
- **Replay.** The accountant's calls are idempotent, but a replayed opening would replace a live session. The server keeps each reply until the request's deadline, which also makes retransmission free. TCP had hidden that need: without it, one lost datagram costs the whole timeout.
- **Timeouts** are the server's time plus three round trips. A timeout doubles the estimate up to 2 s, and any reply replaces it, so a dead accountant does not slow the call to the next.
- **A changed address.** An unconnected socket follows the route by itself, but learns of a closed port only through `IP_RECVERR`, and libuv stops polling a socket at its first soft error. The channel therefore stays connected, and compares the route's source address after a failed send or 150 ms of silence.

## Result

CPU time per session, over 1,500 first contacts with a real edge, in three alternations on two cores of a busy machine:

| | 2e39289c | Datagram call |
| --- | --- | --- |
| The edge's control process | 3.71, 2.55, 2.63 ms | 0.76, 0.65, 0.85 ms |
| The device | 7.62, 5.12, 4.83 ms | 0.69, 0.61, 0.76 ms |

On an idle core, the edge's cryptography alone is 0.27 ms: the request, and the grant's signature.

## Overload

With 8,000 devices starting against three accountants of a fifth of a core each, no call was answered for 90 s. The socket's buffer took longer to drain than a caller waits, and the deadline is inside the ciphertext, so the servers decrypted only expired requests. A request that the kernel stamped over 0.5 s ago is now dropped unread.

`benchmarks/control_plane.py restart --core-fraction 0.06 --duration-s 70 --store sqlite` starves them further, on a busy machine. It also scales the buffer, so it shows only part of that fault. After 60 s, 16% of 5,000 devices had a grant at 2e39289c (one run), 29% before the drop (one run), and 40% and 32% with it. That is still only 70 to 90 answers a second, at about 2 ms each. The 512 calls that may run at once are the next queue to bound.

## Retries and addresses

A request has a deadline at most 30 s ahead. The device repeats it after about 1, 2, 4 and 8 s, and the server answers copies from memory. A replaced call key, or a replayed announcement of one, makes the device send the call anew, so every procedure tolerates a repetition.

Replies of a session go to the address of its newest datagram, and announce versions and rounds, so a device needs no lasting TCP connection to its edge.
