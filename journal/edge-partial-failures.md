# Servers that answer but cannot serve

## Problem

Each of these was reproduced on release 0.1 with `init`, `up`, `detect` (45 frames) and `status`, in a network namespace, and then on the new code with the same script.

| Fault | 0.1 | Now |
| --- | --- | --- |
| One of two workers is stopped, then `offloading stop` and `resume` | 0 frames offloaded; `status` exits 0 | 45; the worker is replaced |
| `listen_host = "0.0.0.0"`, called at a secondary address | 0; `status` exits 0 | 45 |
| The same, at a name with A and AAAA records | 0, and 12 results in 45 s; `status` exits 0 | 45 |
| `listen_host = "::"`, called over IPv4 | 0 | 43, and 2 missed ticks on a loaded machine |
| The store is stopped | Three other servers are blamed, and the store is not listed | The store is named; three servers are "blocked by" it |
| 500 incomplete uploads of 4 MB from a revoked device | The edge grows by 1,928 MiB | 0.1 MiB |

## Decisions

**Nothing waits for a worker.** The control process awaited every worker's answer to every command. Commands are ordered, so it is enough to queue them: a worker that resumes runs them before its next batch. After 1.5 s without an answer a worker gets no sessions, and after 6 s it is killed. Stalls are counted in watchdog ticks, so pausing a whole edge replaces nothing. A replacement inherits no session key, because without the replay window it would repeat nonces.

**Edges announce themselves.** The alternatives were to reread the configuration file, which an operator would have to copy to 40,000 cameras, and a list in the store, which needs a command and holds no load figures. Announcements to every accountant give discovery and spare capacity in one message, and expire after 5 s. The list cannot weaken privacy: a device still verifies the edge's certificate, and the guarantee holds against any edge.

**An outdated edge keeps serving.** If it stopped when it cannot fetch the policy, an accountant outage would end offloading before the grants do. It asks its devices to move instead. A revoked device on such an edge stops when its grant ends. An edge without coordinators asks only if a peer announces a newer version, so that a coordinator outage moves nobody.

**Moves have hysteresis.** A worker takes optional sessions below 70% of its estimated capacity, and above 85% asks devices to move until it is at 75%. The estimate is CPU time per frame. A worker that gets only part of a core notices by its batch duration.

**DNS.** A lookup runs in a daemon thread, a second one starts after 0.5 s, and the last answer is served meanwhile. The event loop's executor would have queued file writes behind 5 s lookups, and c-ares would bypass `nsswitch.conf`.

**A refused body is discarded after the refusal.** Closing at once would reset the connection, and the caller would lose the cause.

## What the tests and the review found

- A server's certificate file ends with its root, so taking the file's latest expiry hid the server's own.
- Any device could make every worker load an old version ten times a second, at 20 to 60 ms each. Requested loads are now 2 s apart.
- After a replacement, all devices stayed on the surviving worker. They can now move within an edge.
- The simulator's fixed cameras described their region in 256 x 192 pixels, where the head expects 512 x 384.

## Thresholds at 0.4.0

[Failures](../docs/failures.md) has the effects. These are the conditions behind them:

| Condition | Threshold |
| --- | --- |
| A worker is slow | It misses over 2% of the deadlines for 3 s, or is kept from running for 40 ms eight times in 3 s. |
| An edge's control process hangs | Its devices are asked to move after 6 s, and its workers close the remaining sessions after about 16 s. |
| An edge lacks a version that others serve | Its devices are asked to move after 6 s, or 30% of the round interval if that is sooner. If they fit nowhere, the edge downloads the version from another edge. |
| A download is slow | A device leaves an edge whose download takes a fifth of the round interval. |
| The helper is down | A round waits one interval for it, at least 60 s. |
| The leading coordinator is unhealthy | Three consecutive rounds have aborted, or its rounds have waited for 60 s. |
