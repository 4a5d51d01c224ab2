# The order in which a worker serves

## Problem

A worker served by arrival. When 30% of its cameras stalled for 1 s, their burst stood in front of everyone: the others' p99 rose to 44 to 64 ms. In an overload it held 35 ms of work, and 0.6 to 1.1% of the releases got neither an answer nor a refusal in time.

## Design

Requests leave the socket for a queue at once, and each pass picks 2 ms of work from it (`edge/scheduling.py`). Each pass scans the whole queue, which is simpler than lists per session, and it is short except in a burst.

- **A held release states too much time.** The device wrote `remaining_ms` before its link stalled. A session's deadlines minus its timestamps are constant, so the excess of that difference is the hold. No new field was needed.
- **The head needs a session's releases in order,** so serving a timely one first discards that camera's backlog. It waits for half of its time before it does.
- **An overload is a backlog that stands,** as in CoDel. A fixed limit on the wait would refuse cameras in phase, and the backlog of a short stall, although both drain in time. A limit that outlasts the backlog by a second would be renewed by each burst of cameras in phase, so it ends with the backlog.

## Steps, with 30% of 1,200 cameras stalled

These are single runs on a shared host, whose speed changed between them. They show the mechanisms, and not each one's gain.

| Step | Worker's load | Others on time | What we saw |
| --- | --- | --- | --- |
| Timely releases first | 55% | 95.6% | About 5,000 refusals left in one pass, which took some 40 ms. That backlog counted as an overload. |
| Late refusals leave in parts | 58% | 98.9% | |
| The stalled cameras' timely releases rank second | 66% | 98.8% | |
| Their wait does not count towards an overload; a limit of 12 ms instead of 8 | 69% | 96.9% | |
| The wait is compared with its peak; fewer late refusals when the chunk is full | 69% | 95.4% | Reading and refusing the burst is itself about 90 ms of work there. |

So a worker near its target load of 68%, on a contended host, still misses 99%.

## Result

2e39289c against df4be75e, three alternating runs on an otherwise idle machine, where 1,200 cameras are a load of 30%:

| Case | Old | New |
| --- | --- | --- |
| Stall: the others on time | 99.2, 99.1, 99.7% | 100, 100, 100% |
| Stall: their p99 in ms | 52, 64, 44 | 7, 8, 8 |
| Stall: the stalled cameras' releases that were refused, of the 24% that were held | 4.5, 0, 0% | 13, 18, 15% |
| 48,000 frames/s on busy streets without backoff: on time | 35,800; 34,600; 33,600 | 38,300; 37,100; 34,800 |
| The same: no answer or refusal by the deadline | 0.6, 0.7, 1.1% | 0.02, 0, 0.01% |
| Short capacity search on busy streets, with the control process on the same core | 30,500; 36,500; 38,000 | 33,500; 36,500; 27,500 |
| 1.6 times that, with backoff: on time | 37,900; 35,900; 31,000 | **15,300; 12,600; 12,800** |

The third row is the price: after a mass stall the feed loses more than half of the held second, which the old order served. Those seconds are not flagged, like any gap below 2 s.

## A wrong guess

The last row was a fault. Our first estimate of a hold let the usual offset rise with a time constant of 2 s. That benchmark's slow cameras send 10 frames/s with the timestamps of 15, so they looked held for good. Their releases waited 1 s for the feed and were refused as late, which starts no backoff. A file on a slow board would have met the same. The offset now rises by up to the time between two arrivals, at most 0.1 s, so only a burst keeps its excess.

After that fix (164c5ed7), three runs on an idle machine at fixed rates gave the following. The old code did not run beside them, and the capacity search was not repeated.

| Offered frames/s on busy streets | On time | Unanswered |
| --- | --- | --- |
| 31,000 | 100, 85, 98% | None |
| 35,000 | 92, 91, 88% | None |
| 56,000, with backoff | 30,300; 31,100; 33,000 | None |

So an overload keeps about the whole capacity, but that capacity is no higher than the old one, and may be lower. The old search allowed a worker 100 ms of backlog, where the new one refuses once 12 ms stand, and the control process takes that same core for tens of milliseconds each second. The stall case again had 100% of the others on time, and 15 to 19% of the stalled cameras' releases refused.

## Not built

- **Earliest deadline first.** It would help only cameras in phase with very different round trips, and needs a sort per pass.
- **Answering a timely release from a copy of the head's state.** [Bug 1031](bugs/bug-1031-stalled-backlog.md) fixed the third row in another way.

## Addresses

Replies follow the newest counter's source. A device could name a victim as its source and get 320 bytes for 160, so each new address gets a random 16-bit token, and a request without it gets at most its own size. The check is per request, so a guess gains one reply in 65,535. A camera with more than about 12 boxes loses one round trip of results after an address change.

## A fault that stopped biting

With sessions packed on few workers, the simulator's `pause_worker` could stop an idle one, and `test_promises_hold_under_partial_failures` then failed, since that fault cost no frame. The test is unchanged. The fault now stops the worker that wakes most often.

## The resulting order

A worker starts a batch every 4 ms, or at once if it is idle or releases wait. Each batch runs up to 2 ms of the head's work, in this order:

1. Releases of its own district that can still be on time.
2. Timely releases of other districts and of standby sessions, and those behind at most two late releases of their camera, with these.
3. Longer backlogs, one camera after another. A backlog waits for up to 1 s.

A worker is overloaded once timely releases have waited for 100 ms without a break, and the wait has not shrunk, or once its queue has grown from timely releases for 0.4 s. It then refuses those that would wait over 12 ms, and the backlogs. Each refusal halves the share of frames that its device releases, down to a fifth; the first two and any within 0.25 s of another are free.
