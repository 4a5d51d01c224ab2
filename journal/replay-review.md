# Review of the replay, groups and chunked revocations

A reviewer (a model) who wrote none of the code read the changes from 3b655f57 to cab14d49 against the privacy proof, the promises
and the design's invariants. Each fault below has a test that failed before its fix.

## Faults

| Fault | Evidence | Fix |
| --- | --- | --- |
| **A replay showed the duration of clean work.** Without a session, a slot's outcome follows its noise at once. The Python interface's next slot was that clock reading plus the lead, whenever the lead exceeds the period: from 28 frames/s, or on a slow board. The replay states each slot's time. | On a mock clock, 0.8 ms more work per slot moved each later slot by 0.8 ms more. The shifts add up, so rounding to 1 ms hides nothing, and no jitter is on this path. | An outcome within its own slot counts at the release's planned time (`tests/device/test_offline_call_slots.py`). |
| **An upgrade dropped the fleet statement from the store.** 2e39289c stored the revoked devices inside the statement. The next command took their chunks for stored, and a restore split the list without writing them. | With 4,101 keys that 2e39289c had revoked, a store without a statement on its disk logged `2 chunks ... are missing`, and served no revocation. The same followed a restore of that release's backup. It needs over 2,047 keys. | The command skips only the chunks that the stored head names, and a restore writes the chunks (`tests/administration/test_statement_chunks.py`). |
| **Withdrawn weights could get a later approval.** `groups set` and the rollback checked for a withdrawal, committed a version, and then signed under a second lock. | A withdrawal during that commit: both signed, and the rollback served the weights to every camera. | The check also runs under the signature's lock, as for `models approve` (`tests/rounds/test_group_versions.py`). |
| **A segment kept leaving after a stop, a pause or a withdrawal.** A discard did not end the upload in flight, which can take 20 s. | Cancelling the call was not enough: all 60,000 bytes of a cancelled paced request arrived, because a close flushes the buffers. | The link cancels the call within 0.25 s, and the client resets a paced connection (`tests/transport/test_paced_calls.py`). |

The first fault was outside the replay's own files. The replay made a time public that had been private, since a slot
without a session used to have no release. The review missed a second channel of this kind, which 1e07ba5f closed: each
logged time included the error of measuring the board's suspension, and that depends on its load.

## Checked, without a fault

| Question | Answer |
| --- | --- |
| Do a replay's range, size and rate depend on pixels? | `ReleaseLog` reads sequences, replies and slots' times. A payload's size follows its level. The level without replies is the cap. The rate follows the round trip, which headers already state. |
| Can a frame get two payloads, or leave uncharged? | The log copies the payload after the charge. The end of an incarnation discards it, and a replay needs the lease. The edge checks the spends against the grant. |
| Can a crossing count twice? | The feed claims each segment, and each crossing's range against the live streams. Two adjacent segments are tracked apart, so a crossing at their boundary can be doubled or lost like one at a takeover. |
| Limits and authentication of new messages | Each has a size limit and a list of roles. Both replay methods verify the grant against the caller's key. |
| Malformed segments | 150 seeded segments with random payloads, reversed or scattered times, and extreme rates and sequences raised no error in the tracker or the report. |
| The outcome counters of a header | They read the times of the link's own messages and the replies' fields. A missed slot counts like any other. The cause of a late reply compares its arrival with one more threshold that an edge can choose, beside the deadline that `late_percent` already had. |
| Can a version fall, or an unapproved one serve? | A device's own checks are unchanged, and a group only chooses what an edge offers. |
| Does a restore undo a pause? | A removal is repeated only if it was confirmed, and a fork keeps every pause. |
| Can a relay alter chunks? | The joined lists must match the digests in the signed body. |
| Changed tests | No bound, seed or workload of a fault test was loosened. Expected values changed with four policies: the overload backoff, a single core's share of detections, the spread of downloads, and moves to an unstable edge. |

## Weaker than before

| Subject | Before | Now |
| --- | --- | --- |
| A stop or a pause that ends while a camera has no link | That time had no releases. | They are replayed. |
| A camera without a link | It spent nothing. | It spends the cap, even if nothing is replayed. |
| One board per key | A board without a serial number waited for the lease. | An exact image of a running one takes over, and a frame can then get two payloads (bug 1260). |
| B6 | A young run forfeited 30 s plus twice its age. | A live run forfeits up to 20 minutes. A crash loop that empties the data directory does so each time. |
| L4 | At most 3 transmissions of a release | That holds in sessions. Failed replays repeat without a limit, after a backoff. |
| F2's check | Each found crossing was due. | It misses a lost replayed crossing within 60 releases of a session's. No condition requires that a gap is replayed, or that none is after a stop. |
| A leaked device key | It could falsify present counts. | It can also add to the last 24 hours. A permit is not authenticated, and a segment with scattered times took the tracker up to 0.9 s of CPU, so the key can suspend an edge's invitations. |
| Certificates | Two years | Six years, for operators and servers too |
| The statement's spread | A server asked every accountant. | It asks three. A device pauses up to 0.1 s per edge before it asks another server than its own. |
| Lists of devices | Read for each request | Up to 25 s old per 40,000 accounts, from 20,000 on. The privacy report still reads the store. |
| A single core's share of detections | The test expected every frame at 35 ms of network and 20 ms of shifting. | That case is gone. At 30 and 18 ms it expects 57%, and at 50 and 20 ms the least share. |
| Precomputed devices' timeouts | As long as a real camera's | Longer by their process's lag, for calls, retransmissions and rounds. A server that is slow while the simulator lags gets fewer retries than from real cameras. No frame's deadline moves. |
| Precomputed devices' starts | 64 at a time per process | At most 200 a second per process, and 4 a second at first, but without waiting for servers |

## Not checked

- The timing audit was not run with a replay, so the upload's packets and the permit's call are covered by reading alone.
- An upload in flight is not ended when its edge is revoked. That edge gets the rest of one segment of noised releases.
- A replay is dated by the device's clock. At 50 ppm, a queue that waits for 6 hours exceeds F2's bound of 1 s. This was
  computed, not measured.
- The restore of groups, the feed's claims and the shared scans were read, and only their existing tests were run, in part.
- The simulator's compiler, vehicle positions, the edges' scheduling and the small network's training were not reviewed.

## A false alarm of P5

A run of 2,500 full devices saturated one machine's cores and its 125 GB, so the kernel killed three servers. The checker reported two releases as withheld from an open session. That camera had no session for 35 s, and released into its replay queue. The two frames had missed their slots, so their reason was `device_overloaded`, and the checker had taken the reason `edge_unreachable` as its only sign of a missing session. It now also accepts the first reason, but only while the history has no open session. A test requires the violation with a session, and the same history then had no violation. An independent reader found that our first version counted a channel twice if it was closed twice, which would have hidden a real violation; the test now has that case.
