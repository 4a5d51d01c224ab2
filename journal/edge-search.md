# Finding one of 256 edges, without a storm of handshakes

## Problem

A search asked one edge after another for a session, and left each request open for up to 8.5 s. That failed in three ways.

- **A returning link answered all open requests at once.** [Two attempts at a time](edge-cases.md#what-the-next-run-of-the-full-fleet-showed) fixed that from the second pass on. But with 160 edges the first pass lasts 24 s or more, and each later attempt was cancelled after 0.6 s, which is less than a busy edge needs.
- **A slow edge looked like a dead one,** so slow answers caused more requests. The first run of 400,000 cameras was still in that state after 230 s, with every control process saturated and 20,000 sockets open per device host.
- **Every failed pass called the accountants over TLS.**

The limit is two handshakes per camera: a primary session and a standby. One costs an edge about 0.6 ms.

## What grows with the number of edges

| Part | Finding | Change |
| --- | --- | --- |
| Statement, datagrams | A reply names one edge by a 32-bit hash, and the statement may have 512 KiB. | None. Two of 256 names collide with a probability below 1 in 100,000. |
| Listings | Each edge called each accountant 2 to 5 times a second, and got every listing. At 256 edges that is 12 kB, 0.12 ms to build and 0.53 ms to decode, beside HTTP. | The intervals grow until an accountant gets 200 calls a second, and 200 more from edges with an excess. |
| Shedding | It rebuilt the table of targets for each camera. | One table per draw of as many cameras as edges |
| Returns | Each edge took an equal share of a home's spare capacity, so 1,000 cameras on one of 160 edges needed 5 minutes. | The share follows the edge's part of all guests. |
| A camera's order | A SHA-256 for each edge and search | A random order, 0.2 ms at 256 |
| A server's start | It polls every edge for the statement once. | None |

## Decision

A request for a session already began by fetching the edge's call key, which leaves no state and costs no public-key operation. That datagram is now the probe. Probes overlap, and only one edge that has answered is asked for a session at a time. A saturated server drops old calls, and still answers probes, so silence means death.

Since a probe shares a stalled link with the releases, the search can start after 0.6 s instead of 1.2.

The figures are from `benchmarks/link_policy.py`, one seed each, with 3b655f57 in the same model as "before". In the last three cases a control process has a queue.

| Case | Cameras; edges | Before | After |
| --- | --- | --- | --- |
| A quarter die: on time by second | 640; 160 | 91, 96.8, 100% | 96, 100% |
| Half die | 640; 160 | 70, 86, 99.3, 100% | 78, 99.7, 100% |
| The same: every camera has a standby | | 5.3 s | 4.6 s |
| The cellular trace: sessions per camera and minute | 288; 24 | 0.25 | 0.08, and 2.3 probes |
| All links return after 20 s: handshakes per camera | 400; 40 | 5.7 | 2.1 |
| All edges restart, spread over 20 s | 400; 40 | 29.8 | 3.4 |
| A cold start, at 10 s of handshakes per edge | 480; 12 | 20.3 | 2.6 |
| The same: seconds below 99% | | 26 | 19 |

The second run of 400,000 cameras, with this search and others' changes, had no storm.

## Standbys after primaries

| Option, in the cold start | Seconds below 99% | Handshakes; probes per camera |
| --- | --- | --- |
| A standby follows after 1.5 s | 26 | 3.0; 5.0 |
| It waits while probes are slow | 26 | 2.7; 10.9 |
| It waits four times as long as the primary's handshakes took. Chosen. | 19 | 2.6; 3.6 |

We expected the second to win, since it measures the present queue.

## Not built

- **A reply "busy, retry in N s".** It would replace chance by a schedule, and keep more cameras at home: 30% of them start elsewhere in the cold start above, and return later. But the server is fully used without it, and a forged one must do no harm, which needs a review.
- **Refusing guests at an edge above its capacity,** when few edges have restarted. A refused camera keeps searching, and an accepted one stops.
- **A faster search in a large deployment.** One working edge of 256 within 10 s needs 26 probes a second from each camera, which is 10 million datagrams a second from 400,000 while everything is down. Bug 1210 records the miss.

## The search's limits

| Limit | Value |
| --- | --- |
| Probes | 10 a second for the first 12 after a failure, and then 4 a second |
| Time to find the only working edge | A quarter of a second for each edge of the deployment, plus up to 3 s. That is within L5's 10 s up to 24 edges. A larger deployment meets it while about a fifth of its edges work. |
| Timeout of a handshake | 5 s, and up to 11 s after earlier timeouts |
| Calls to the accountants for unpublished edges, while no edge answers | One in 2 s times the number of edges |
