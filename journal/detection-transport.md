# Datagrams or TLS streams for detection

## Problem

An edge core has 100 microseconds per frame at 10,000 frames/s, and the head takes 55 to 85 of them. The prototype spent 50 to 86 per frame on TLS streams, and uneven assignment of connections to workers set its tail latency.

## Roofline

The head is about 10 MMAC. ONNX Runtime's int8 convolutions run it in 40 microseconds, about 250 GMAC/s, and the other nodes and the reply's encoding bring it to 55 to 85, depending on the machine's other tenants. A frame moves 1.5 KB over the network and 3 KB of state, which bounds nothing.

## Options

Both servers use the same batching and history code, and the same open-loop generator. `experiments/tls_stream/` holds the stream server, which omits grants and admission and so does less work.

| | TLS streams on uvloop | AES-GCM datagrams, batched system calls |
| --- | --- | --- |
| Highest rate with 99.9% on time, one core of a very busy machine, alternating | 5,723, 5,719, 6,485 | 6,103, 10,678, 7,246 |
| On time at 2% loss each way, 1,500 frames/s, no retry by the sender | 99.5, 99.8, 99.6% | 96.0, 95.6, 96.3% |
| p99 latency at that loss | 108 ms | 9.5 ms |
| The product's device at that loss, with its one retry | not built | 1,998 of 2,000 frames offloaded |

We expected streams to lose under loss. Without delay they do not: TCP retransmits in time, though only just, and a real round trip of 30 to 100 ms would push that p99 past the deadline. We did not add delay to this test. Datagrams need the device's own retry to match, and they have it anyway for failover.

Datagrams were chosen for the rate, and for three things that come with them: the control process picks each session's worker, the kernel's timestamp gives the time spent in the socket, and handshakes never run in a worker.

## Where a worker's time goes

Sampled at 11,000 frames/s offered: the head with its NumPy glue 72%, `sendmmsg` 10% (on loopback that includes waking the receiver), encryption 3%, decryption and the replay check 4%, `recvmmsg` 2%.

## Overload

The first policy served each batch in order of arrival for 50 ms. Under sustained overload it started with the releases that had least time left, refused them chunk by chunk, and counted that time in its estimate of the head's speed, so it refused still more. The second admits 60 ms of work, newest first, and refuses the rest in one call. The same commit raised glibc's trim and mmap thresholds in the workers; we did not time the two apart.

| On-time frames/s at 20,000 offered, busy machine | Oldest first | Newest first |
| --- | --- | --- |
| First pair | 3,720 | 7,703 |
| Second pair | 2,490 | 3,948 |

A refusal still costs a receive, a decryption, an encryption and a send: about 18 microseconds against 95 for an answer. At twice the capacity that allows (95 - 36) / (95 - 18) = 77% of the peak, so the target of 90% would need refusals that are not sent one per release.

Three later changes:

| Change | Reason | Effect |
| --- | --- | --- |
| A batch may take 85% of its releases' remaining time, and 40 ms while an overload lasts | The limit of 60 ms refused the backlog of a stall that would have been on time | Only timed together with a head that was 13% faster: capacity from 5,873, 6,377 and 5,459 to 7,127, 6,749 and 7,272 on a slow processor, or from 76-86% to 82-89% of the head's own rate |
| A retry of the newest release gets the stored reply | Devices retry when the edge is slow, and each retry ran the head again | Not timed: the generator does not retry |
| A device releases fewer frames after `OVERLOADED` refusals | A refused release also spends privacy budget | In the same three runs at twice the capacity, from 6,088, 5,774 and 6,393 to 7,045, 6,891 and 6,881 on time. Refusals fell from 57% to 5% of the frames. |

We considered one refusal that covers a range of future releases, which the edge would then drop unread. It needs a new
message and an exception to "every release is answered or refused". The device's backoff needs neither. It thins the frames
evenly and does not pause, because the head is trained on lower frame rates, and a pause hides a camera from the feed.

## The fixed cost of a chunk

On cold caches a chunk costs 0.92 ms before its first frame: 0.36 in ONNX Runtime, 0.21 to send, and the rest in about
100 NumPy calls. Microseconds per frame in batches of 400, with the variants taking turns on one core:

| Variant, each by itself | Three runs | Against |
| --- | --- | --- |
| Chunks of at most 128 | 91.7, 109.5, 108.8 | 82.3, 100.4, 99.9 with 256 |
| Chunks of at most 1,024. Not kept: a chunk's first reply waits for its last. | 77.4, 95.3, 94.1 | The same |
| 16 frames per graph run, not 32 | 83.3, 103.1, 101.7 | The same |
| Huge pages for malloc (kept) | 80.1, 96.7, 96.5 | The same |
| Both camera types in one chunk (kept) | 99.0, 97.1, 99.2 | 102.1, 100.5, 100.8 |

Up to 8.6% of a worker's time was the kernel waking the load generator, which a remote device never costs. The generator
now polls every millisecond, for every server. On a busy machine that gave 12,021, 9,287 and 7,471 on-time frames/s against
10,517, 8,147 and 8,719, so the effect is within the noise. It is a change of method, and no gain of the product.

## A wrong-answer scare

The benchmark compares sampled replies byte for byte with the head run alone, and its first run found 24 of 852 different. The cause was the float32 head: a vectorised logarithm and its scalar tail differ in the last bit, so a reply depended on its position in the batch. No mismatch has appeared with the int8 head. The same check later failed for mosec, whose HTTP connections reorder a device's releases; it now follows the order of the server's history.

## Earlier capacity runs

On-time frames/s on one core, with the head's own rate in brackets. The pairs alternated.

| Machine | Ours | Compared with |
| --- | --- | --- |
| Busy, real-time priority | 8,248 (10,997), 7,572 (12,620), 8,623 (12,319) | `v0.1.0`: 1,916 (2,395), 2,205 (3,392), 2,031 (2,257) |
| Idle but slow; the run was cut off before its report, and the first of its three results was lost | 4,839 (about 6,100), 6,643 (about 8,400) | mosec: 5,053, 4,618 |

Nearly all the gain over `v0.1.0` is the smaller int8 head. The next run gave 7,320, or 1.7 times mosec's rate. The head takes over 70% of our time, so a smaller head is the next step, not the transport. The 99.9% criterion also pays for every stall of a shared core: one overload trial sustained 13,348 frames/s right after a search had found 7,320.

With all later changes, and the polling generator on both sides, a processor without VNNI gave 7,294, 7,400 and 7,184 against 6,591, 5,886 and 6,918 for commit 71ce328, alternately. On 8 cores it gave 51,092, 47,367 and 49,590 against 45,555, 41,517 and 44,126. These steps were not timed against `v0.1.0` (commit 4673525) again.
