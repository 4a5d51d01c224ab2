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

## Details that left the manual

These describe commit 9908dcd4.

### Failures (failures.md)

| Failure | Effect |
| --- | --- |
| An edge dies, or its network or UDP port is blocked | Each device's standby session takes over within 0.5 s, and the device loses at most 3 frames at 15 frames/s. Up to 2 s of counts become missing. Devices resend their uploads. |
| A device's edge and its standby's die together | After 0.6 s it searches for another one. |
| An edge is in a crash loop | Its cameras lose up to 3 frames at each of its first two crashes. It is then unstable, and gets none back. |
| All edges restart, or a whole fleet starts | Each device has one handshake in flight. An edge drops the calls that have waited for 0.5 s, and keeps its throughput. Devices that settle on the first edges move home later. |
| An edge is slow | Its devices move within seconds, and `status` names the worker. A worker is slow if it misses over 2% of the deadlines for 3 s, or is kept from running for 40 ms eight times in 3 s. |
| An edge's host or network is slow, and its workers are not | About a sixth of its devices leave each second, until the rest are on time. It takes load back slowly. |
| A device's link stalls or is slow | Results are local, and the frames still reach the feed: through a stall of up to 3 s, and behind a round trip of seconds. An edge runs such a backlog below live traffic. The camera replays a second or more that is lost or held. |
| A worker dies or hangs | Standby sessions take over. The edge replaces the worker, a hung one after 6 s. |
| An edge's control process hangs, or it lacks a version that other edges serve | After 6 s its devices are asked to move; for a missing version, after 30% of the round interval if that is sooner. If they do not fit on the other edges, the edge downloads the version from one of those. The workers of a hung edge close the remaining sessions after about 16 s. A device also leaves an edge whose download takes a fifth of that interval. |
| An edge is busy | From a utilisation of 73 to 90%, depending on the other edges' load, it moves devices to spare capacity. Beyond capacity it refuses releases, which stay charged. Its devices then release fewer frames, and all again 1.25 s after the last refusal. |
| All accountants, or the store, are down, or its disk is full | Devices offload until their grants end, which takes over 10 minutes once a device has run for 15. No edge asks them to move. No device starts a run, and no round closes. One upload per device and round may be charged but unused. |
| A feed service is down, or its disk is full, lost or rolled back | Another service answers, if there is one. The service catches up from the edges, which keep 24 hours of counts, and from the other services. |
| A feed service's data is damaged, its disk hangs, or it is cut off from an edge or the store | Another service answers, if there is one. `status` names the cause, and damage from its first read. |
| The MQTT broker is down | Detections are lost. Crossings wait on the feed services, which are unhealthy after 10 s. |
| The helper is down, or under 200 uploads arrive | The round aborts, and stays charged. It waits one interval for the helper, at least 60 s. After three consecutive aborts, the leading coordinator is unhealthy, and delays the next round. |
| The helper's machine reboots | The open round aborts at its next upload, and the earlier ones stay charged. A restart of only the process aborts nothing. |
| The leading coordinator is cut off from edges, the accountants or the helper | A standby that reaches more of them takes over, after 6 to 16 s. A leader whose rounds have waited for 60 s is unhealthy. |
| A device restarts | It forfeits at most one grant: 30 s of frames at the cap plus twice the run's age, up to 20 minutes. A live camera's run usually starts with 20. Releases that waited for a replay are lost. |
| A wall clock is wrong | `dpsplit status` names the server. An edge's flags its counts, and a coordinator's shifts the rounds. Past a certificate's expiry, handshakes fail. |
