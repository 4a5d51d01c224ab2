# Review of the last changes of release 0.4

A review of every source change after 9908dcd4, up to 34d2e3d6, by someone who wrote none of them. They were written within about an hour, for speed. The method was reading against the invariants and [the promises](../docs/promises.md). What was also run says so.

## Bugs

All are fixed. The tests of all but 1412 were seen to fail first. That one shares its test with 1411.

| Bug | Since | Fault | Fix | Test |
| --- | --- | --- | --- | --- |
| 1410 | 4c203ea5 | With more than 16 edges, a query skips a late edge once it has read its peers. If a peer had returned that edge's count, and had then restarted with an empty disk, the answer fell from 2 to 1. That violates F2. The edge's poll must stay unanswered throughout that restart, so the window is a poll's timeout of 3 to 15 s. | After a peer's new process is noticed, every edge must be read once, or fail, before one is skipped again | `test_peers.py`: `..._waits_for_a_late_one_whose_counts_its_peer_has_lost` |
| 1411 | d2d54e48 | `data/positions` has mode 0700, and `Path.glob` finds nothing in an unreadable directory. Another user's backup had no positions, dropped those of its base, and exited 0. | It keeps the base's days, names the directory and exits 1 | `test_backup_positions.py` |
| 1412 | d2d54e48 | Positions are restored first, so a running import or an unwritable directory kept all counts from being merged | The counts are merged, and the error names the positions | The same |
| 1413 | d2d54e48 | An unreadable day raised a bare `OSError`, which the page and the API do not turn into a message | `DpsplitError` again | `test_position_files.py` |
| 1414 | 4baf107c | A deferral had an upper limit only. One of 0 ms, from a faulty accountant or a party on the path, made the real-time link process sign a new request for each reply. | A device waits at least 0.2 s, the least that an accountant asks for | `test_datagram_calls.py`: `..._do_not_make_a_device_spin` |

A first start also compiled for 20 s in silence, because kernels compile when they are imported, before logging was configured. The first cache miss of a process now logs one line.

## Weaker than before, and left so

- **A deferral is not authenticated,** unlike every other reply. Whoever sees a request can delay a camera without a grant by 15 s with one datagram. Before, it had to drop the requests. It cannot cause or undo a charge, and a camera with a grant waits at most a third of the remaining time.
- **A bulk command can wait without a limit, and prints nothing.** It ends within about 20 s of a store's death, since only a refusal renews its deadline. A store so slow that its four calls always time out would hold it forever.
- **An operator's scan repeats a page for 10 s even if its snapshot is gone,** as after a restart of SQLite. A backup then exits 1, where it used to start again. It writes no file.
- **A backup drops its base's positions if the directory is absent,** as on a replaced machine. That cannot be told from a deletion. The earlier files still hold them.
- **On an operator's own videos, the small network's six further faces are the next smaller ones.** Distances have a floor of 0.2, so those can dilute the geometric mean that the approver compares. The synthetic scenes are not affected. Not measured.
- **"Nothing was changed" after a refused restart holds for keys and revisions only.** etcd has by then cut each disk's uncommitted log entries and rewritten its membership, as any later start would.

## What could flatter a simulation

- A full device counts its wait for a core as busy time, so on a crowded host it takes the small network or skips it sooner. A real board does the same, but the offloaded share then comes with a lower `accuracy`. Read the two together.
- After one stall, a precomputed device sends slots that lag by up to 112 ms, which it used to skip. Lag beyond the simulated round trip still counts in their latency.
- Precomputed devices draw their noise from a pool of OpenSSL's bytes, so P4 tests the product's source of randomness only on full devices.

## What holds

| Change | Checked |
| --- | --- |
| The restart that opens each disk once | Every member stops before any disk opens, and an open disk is unreachable until it is the voter. Each step that moves, copies or wipes a disk closes it first. A learner's disk, kept data and another minor version go through a copy. Equal checksums only skip a comparison, and never name a damaged disk. Opening a disk writes no key, so its position stays. |
| The same, run | Most fault tests write too little for three snapshots, so their open disk never becomes the voter, as a real store's does. With `snapshot-count` 2, 22 of them pass on etcd 3.5.16: rolled-back, restored, replaced and damaged disks, a database ahead of its log, and a disk lost at each step. |
| Files of 2e39289c, run | Its three members were killed with three accounts, and this version opened their disks in place with an identical `budget show`. 2e39289c then read an account that this version had written. |
| Compaction by the supervisor | A scan holds its snapshot for at most ten intervals, and a new process forgets the earlier revisions |
| Accounts without defaults | The defaults equal those of bbe796b and 2e39289c, `format_version` is always written, and the checksum covers the omissions. No report or checker reads an account as a map. |
| Deferred calls | A deferred request is never opened, and a copy of an accepted one gets the remembered reply. A repetition is idempotent, so nothing is charged twice. The reply is far smaller than the request. A lease counts from an attempt's start. The earlier renewal does not enlarge a grant. |
| Bulk calls and concurrent restore batches | A refusal precedes every effect, and only operators are refused. Each batch compares the fence, and no key has two values. |
| Queries without late edges | Observed seconds come only from reports, so a skipped edge's time is missing, never zero. A peer that cannot be read still leads to the full wait. |
| Summaries as arrays | Compared by reading with the old builder: which records are due, how each series merges, the order of crossings, the sequence of moves, flags' ends and empty arrays. Layout identifiers are never reused, and 256 partitions fit a byte. |
| The write without the GIL | `errno` is read before any other call, a partial line is completed without a deadline, and an expired result becomes local before it is tried again |
| RTSP | Neither codec's signature matches a valid payload of the other. Parameter sets of the wrong codec are filtered out. A redirect ends the session, and status 403 is retried only after the password was accepted. |
| The canary's vectorized filter | It tests the same starts as before |
| Edges' stalls, certificates' expiry, `status` | `stall_percent` stays within its message's limits, and the earliest expiry is lowered at each new session |

Not reviewed: the reference counting and prefetching of `compiled_objects.py` and `cache_lines.py`, and the simulation's reporting of other hosts' failures. Nothing here was run at scale, or on etcd 3.4.
