# An independent check of the promises of release 0.4

This check was made without having written the product or its checker. It lists the promises, runs the reproductions of
earlier bugs, records RTSP cameras and operators under faults, and reviews the day's changes to tests.

It found no lost charge, version or count, and no wrong answer. It found two regressions since 2e39289c:

| Bug | Fault | At 2e39289c | State |
| --- | --- | --- | --- |
| 1361 | `dpsplit restore` of 13 MB over 4 or 8 Mbit/s exits 1 after 13 s, because its four concurrent batches all time out. It works over 16 Mbit/s, and with one batch at a time. | 9 MB take 21 s over 4 Mbit/s. | Fixed in 55181b87, which takes 31 and 17 s |
| 1360 | An RTSP server starts at a keyframe that is 4 s old, and catches up at twice real time. 68 and 155 frames were `device_overloaded` in two runs, the second with a reconnection. Some were seconds after the stream had become live. Their time is missing from the counts. A burst at the link's speed costs 2 or 3. | 28 and 38 frames | Open, with an expected failure |

## The promises

[promises.md](../docs/promises.md) has the numbered conditions, and the brief's four promises are among them. The manual makes the others.

| Subject | Promise | Checked by |
| --- | --- | --- |
| No raw data | Only noised cells leave, in one size per level (P1 to P5) | The record, for order, size and repetition. **Not** for canary pixels or the decoys' distribution. |
| Weights | Only approved ones feed a release (P7) | The record |
| Charges | A release or upload follows its durable charge; spend stays within the budgets; a repeated request charges nothing; a run forfeits one grant (B1 to B3, B5 to B8) | The record, across power losses |
| Retries | One payload per slot or round, also in hedges and replays (B4, L4) | The record |
| Rounds | 200 distinct charged devices, the declared noise, surviving and ordered versions (M1 to M9) | The record. M10 was not checked. |
| Slots and labels | One result per frame. It is `offloaded` only with a reply, and only if its line is written within 150 ms of the frame's first byte (D1, D2, D4). | The record, on a clock outside the camera |
| Failover | A dead edge costs at most 3 frames | Reported from the record |
| Replay | A dead zone's crossings are stored once, at their own time, and its time becomes observed | The record, against the true walks, for up to 8 minutes |
| Counts | A returned count stays, also after a lost disk; unobserved time is missing (F2) | The record |
| Groups | A paused camera releases nothing, gets no grant and replays nothing of that time. A group's version never lowers a camera's. | The record. A home edge was set, but not checked. |
| Stop and revocation | They hold at an edge with an old disk, and across a power loss or a restore | The record |
| Leases | One board per key at a time; a rebooted board offloads at once | The record, with a second board that has the first one's files |
| Partitions | Replicas agree, a split loses nothing, and no answer omits a partition | The record |
| Sums and hours | They equal their rows, also after a replay into an hour that had ended 5 minutes before | The record, through the API. The Parquet files were not read. |
| The API and labels | It gives the services' counts; a revoked token ends at once; confirmed labels and revocations survive | The record |
| Positions | All cells together add up to the cameras' counts | The record. The cells' places were not checked. |
| Tracks, movements, visits | Stored once | Only that a returned number of tracks stays |
| Backups, upgrades, rotation, MQTT, clocks, alerts, files, data sets | As at 2e39289c, apart from the next table | The reproductions |
| P6, D3, L6, the page, parked cameras, several cameras per board, the archive, `--base` | | Not checked |

### Weaker than at 2e39289c

The changelog or the manual discloses each of these, except the last three.

| Promise | Then | Now |
| --- | --- | --- |
| Dates of counts | The median of the servers' clocks corrected a wrong edge. | A wrong edge's counts are misdated, and flagged `clock_skew`. |
| A past interval's count | Final within seconds | A replay can raise it for a day. |
| A restart's cost (B6) | 30 s of budget for a young run | 20 minutes from its start. A replacement board waits as long. |
| Without a link | Nothing was released or spent. | The camera spends the cap, and replays that time. A stop or pause that starts and ends meanwhile withholds nothing. |
| Transmissions (L4) | At most 3 | At most 3 in sessions, plus replays |
| One board per key | A board without a serial number waited after a reboot. | Its fresh disk image can offload beside it (1260). |
| Feed completeness (F2) | No time limit was stated. | Answers are due 180 s after a run, and the checker misses a lost replayed crossing within 60 releases of a session's. |
| D3 and the metrics | All frames | They omit what a replayed trace loses or delays. |
| A release's privacy | Delta 0 | Delta below 2⁻¹⁴⁷. A source's start, the time to check a model, the number of masks and a header's timing statistics are public too. |
| Faces | "Near chance" without the video | 1 to 2.5% of 100 heads at a door or near the camera. This was not measured before. |
| MQTT | Shared subscriptions outlasted a restart, a damaged queue was repaired, and crossings overtook detections. | None of these. A reader that is 64 MiB behind is disconnected, and a revoked one keeps its share (1181). |
| Certificates | Two years | Six, so a forgotten key lasts longer. |
| Enrolment columns | Unknown ones were ignored. | Every monitor can read them as labels. |
| `Detector` with uneven calls | One charge per call | It is charged at `fps`, and its counts have gaps. |
| Finding an edge (L5) | Stated without a limit on edges | Up to 24 edges (1210) |
| etcd | 3.4 to 3.7 | 3.4 and 3.5 |
| Resources | 315 MiB on a board, and an edge's first start in 30 s | 515 MiB, 60 s, and minutes of compilation on a small board |
| An accountant's replies | All were authenticated. | A deferral is not; see [the review](review-of-0.4.md). |
| A slow link in a restore; a paced keyframe cache | | Bugs 1361 and 1360 |

One sentence promises more than either release did. [failures.md](../docs/failures.md) gives every captured frame a result, but a camera that
lags by 2 s reconnects, and about 60 frames then have none. [cameras.md](../docs/cameras.md) says so.

## The reproductions

121 scripts each show one bug of bbe796b on unchanged programs, and eight of them have a second trigger. They are not in the repository.

| Outcome | 9908dcd4 | 4aef77ea |
| --- | --- | --- |
| Passes, unchanged or adapted | 118 | 119 |
| Its bug has returned | 0 | 0 |
| Its mechanism is deleted, and a replacement passes (212) | 1 | 1 |
| No result (309), or not run (123 at the first commit) | 2 | 1 |
| Second triggers that pass | 8 | 8 |

Each passed at most a few times, which does not exclude a race. At 0edb1b6a and 4aef77ea, two first gave no result; their changes are the
rows for 303 and 113 below. After the fix of 1361 and the new small network, the 24 scripts and triggers nearest to those changes passed on 55181b87.

Most adaptations only follow a renamed module, the approval key's new directory, the broker's new command, or the reports' new rows of
events. These changed more:

| Script | Change | Why it is as strict |
| --- | --- | --- |
| An edge restarts with a wrong clock (212) | **Its mechanism, the vote on time, is deleted.** | It now requires `clock_skew` on every misdated second, and a failing `status`. That is the weaker promise above. |
| Occupancy at an edge's kill (205) | It no longer waits for a deferred report. | A camera with zones defers nothing, which it asserts. |
| A second turn; a lost `moved` alert (208) | Their set-up counted moved time as flagged, and it is missing since 214. | The alert is still required, and now flagged time too. |
| A revocation during a rotation; a moved etcd member; an invalid broker host | The fixes refuse the trigger, or ask for a further step, which the script now takes. | The final expectations are unchanged. |
| A round across a rotation (506) | The round may abort at once. | A later round must be open too. |
| Unlisted changes of an upgrade (132) | It looks each one up in the changelog. | Listing them was the fix. |
| Own classes; the approval key in the report; two restores | They passed without reaching their subject, or asserted less than they printed. | They now require the import, the warning and the offloading. |
| Frames released twice (303) | It reads 450 frames instead of 250. | Because of 1360, too few were offloaded to judge. |
| A restore after aborted rounds (113) | Its rounds last 60 s instead of 30, because rollbacks were too slow under load. | It aborts as many rounds. |
| A truncated track identifier (309) | Three runs of 20 minutes at 60 frames/s ended without an identifier to compare, and the two that were examined had a saturated camera, so **it gave no result.** | A short form passes, on a copy whose identifiers start at 131,072. |

No adapted script was run on bbe796b again, so none is known to still show its bug there.

## The recorder

```sh
python experiments/promise_check/walks.py vtest.avi walks.h264
python experiments/promise_check/record_history.py OUTPUT_DIRECTORY walks.h264 SCHEDULE SEED   # as root
python experiments/promise_check/check_history.py OUTPUT_DIRECTORY
```

It uses nothing from `tools/simulation`. Each host is a network namespace with an ext4 image on a loop device. There are three etcd
members, two accountants, two coordinators, the helper, three edges, two partitions of two feed services, and the operator.

| Part | Method |
| --- | --- |
| RTSP cameras | Four `dpsplit serve device` processes read H.264 at 15 frames/s, behind a round trip of 60 ms. In the stream, a person from PETS 2009 crosses a line every 5 s, so the true count is known. |
| Their clock | Another process notes when it sends each frame's first byte, and when it reads each result from a pipe. The boxes confirm which frame a result belongs to. |
| Load | 14 scripted cameras at 10 frames/s, and 216 at 0.5 for a round every 40 s, with `models approve --watch`. Their updates are random. |
| Traffic | A hook records each camera's plaintext, and repeats a tenth of its charges, uploads and replays. |
| Operators | Real commands. Every feed service, accountant and coordinator, and the HTTP API, is queried every few seconds. |
| Power loss | The host's packets are dropped, and its file system is shut down without a flush. It returns with a new boot ID, an empty `/dev/shm` and a new monotonic clock. A disk that lies about `fsync`, or tears a sector, is not modelled. |
| Other faults | Kills, pauses, one-way and two-way cuts, packet loss, and restarts with an old or empty data directory |

### Runs

The machine had a load average of 40 to 170 on 32 cores. *Lag* is how late the recorder woke at p99. *Walks* are those in the observed
time. A stored count can exceed them, because a second that is missing need not lose its crossing. No run has a violation, apart from
the false alarms and the late reads below. The corrected checks were not applied to every earlier record.

| Commit | Schedule and seed | Faults | Rounds | Replayed releases | Crossings stored; walks | `offloaded` lines; read late | Lag, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9908dcd4 | `counts` 1 | 18 | 0 | 8,684 | 978; 998 | 16,339; 0 | 19 |
| 9908dcd4 | `hour` 1 | 7 | 0 | 18,184 | 1,822; 1,832 | 27,624; 1 | 65 |
| 9908dcd4 | `leases` 1 | 10 | 0 | 0 | 701; 698 | 12,813; 0 | 65 |
| 9908dcd4 | `leases` 2 | 17 | 0 | 2,129 | 1,247; 1,266 | 15,878; 0 | 92 |
| 9908dcd4 | `mixed` 1 | 59 | 9 | 8,856 | 1,113; 1,121 | 14,779; 0 | 113 |
| 9908dcd4 | `power` 1 | 43 | 5 | 10,969 | 954; 962 | 14,819; 0 | 143 |
| 9908dcd4 | `quiet` 1 | 0 | 4 | 0 | 511; 517 | 9,078; 0 | 55 |
| 9908dcd4 | `replays` 1 | 90 | 0 | 21,514 | 1,002; 1,014 | 12,882; 0 | 25 |
| 9908dcd4 | `restore` 1 | 13 | 4 | 1,722 | 762; 767 | 11,819; 0 | 138 |
| 9908dcd4 | `split` 1 | 10 | 0 | 5,323 | 761; 755 | 13,078; 0 | 31 |
| 9908dcd4 | `versions` 1 | 18 | 7 | 0 | 1,008; 1,011 | 16,231; 4 | 140 |
| 0edb1b6a | `mixed` 2 | 56 | 6 | 9,003 | 1,070; 1,076 | 13,767; 0 | 127 |
| 0edb1b6a | `power` 2 | 43 | 6 | 6,898 | 853; 875 | 15,670; 0 | 82 |
| 4aef77ea | `counts` 3 | 19 | 0 | 8,274 | 981; 994 | 15,729; 2 | 31 |
| 4aef77ea | `leases` 3 | 17 | 0 | 2,166 | 1,383; 1,376 | 25,416; 0 | 7 |
| 4aef77ea | `mixed` 3 | 57 | 6 | 8,318 | 1,039; 1,041 | 15,756; 0 | 44 |
| 4aef77ea | `power` 3 | 43 | 4 | 10,829 | 1,069; 1,085 | 12,821; 0 | 250 |
| 4aef77ea | `replays` 3 | 97 | 0 | 15,740 | 1,018; 1,046 | 14,512; 0 | 65 |
| 4aef77ea | `restore` 3 | 13 | 4 | 1,733 | 725; 724 | 12,703; 0 | 29 |
| 4aef77ea | `split` 3 | 10 | 0 | 4,851 | 745; 743 | 12,840; 0 | 16 |
| 4aef77ea | `versions` 3 | 17 | 6 | 61 | 986; 999 | 15,758; 6 | 260 |
| 55181b87 | `restore` 4 | 13 | 5 | 0 | 669; 676 | 11,902; 1 | 75 |
| c7bef643 | `power` 4 | 43 | 4 | 9,612 | 873; 873 | 12,306; 1 | 116 |

### What the load makes unjudgeable

- **Shares on time.** Outside faults, the RTSP cameras offloaded from 63% of their frames, at a lag of 250 ms, to 99.8%.
  Local results are written late on a saturated machine too: up to 13% after 150 ms.
- **15 of about 340,000 `offloaded` lines were read up to 17 ms late.** For the ten since 0edb1b6a, the reader recorded a stall of its own
  from before the deadline. The first five arrived with other cameras' lines in one millisecond, which suggests the same.
- **Failover.** A dead edge mostly cost 2 or 3 frames, and at times 4 to 8. In one saturated run it cost up to 34, while cameras of healthy
  edges lost as many.
- **Recovery.** After a power loss of all servers, cameras offloaded 11 to 19 s after the processes were started.

### False alarms

| Alarm | Cause | Correction |
| --- | --- | --- |
| B1, eight times | A list of all accounts comes from a scan that can precede the request. | The recorder names the accounts, which reads the store. |
| D2 and D4 | The recorder dated a scripted frame too early, took a slot's number for a frame's, and numbered frames across a reconnection. | Frames are numbered per connection. |
| M3 after a restore | Later versions are lost, as documented. | Only those between the backup and the restore are excused. |
| A gap was not replayed | The second board had taken the key over, which ends the first one's queue. | That case is excused. |
| The frames' identity | The boxes are 0.45 frames ahead of the pasted person, also in a file. | That bias is subtracted. |
| D1 | A killed process had six frames pending. | The limit is 20 instead of 3. |
| Observed time | Missed slots are missing time. The scripted cameras missed seconds of them at each new model, because two frames had nearly one timestamp. | Such seconds are not required, and the timestamps are regular. |

### Can the checks fail?

| Defect | Result |
| --- | --- |
| etcd with `--unsafe-no-fsync` | After the power loss, all three members lack the store. So the power loss does drop unsynced writes. |
| SQLite without `fsync` | 1,109 answers lack returned counts. |
| A deadline of 200 ms | 1,480 late `offloaded` results |
| A changed byte in replays; half the coordinator's noise; an edge that ignores pauses | B4, M7 and the stop are violated. |
| No lease | Two boards release at once, and a minute has 15 crossings of 12. |
| A grant of twice the stored total | The product noticed it first, and closed its store. |
| 25 edits of a record (`inject_defects.py record`) | 23 were noticed at once. The checker read one row per minute and missed two; it now compares all rows. |

The checks of tokens, labels, hours, equal replicas, and grants or releases during a pause have not been shown to fail.

## Changed tests and checkers

Every changed line of `tests/`, the simulator's checker and recorder, `privacy/`, and the pages on privacy and promises was read, from
91687138 to c7bef643. Added tests were only skimmed. The checker and `privacy/` changed only in imports, and those pages only in links and paths.

| Change | Verdict |
| --- | --- |
| A restore's pending bytes may be 5 MiB instead of 2 | **Weaker, and it hid 1361.** The fix has restored it. |
| The canary filter is vectorized, and screens precomputed devices' calls too | Equal to the old one on 300,000 messages, of which 106,000 were suspect, many at their first or last byte |
| A slow caller gets up to 200 calls instead of 16 to settle | Weaker on how soon, which a test on a mock clock covers |
| One stall skips only slots older than 112 ms | Not weaker: the lag counts in the latency, and a new test has the former limit. |
| The first renewals spread over 13 s instead of 10; a retry rate of 1,500 instead of 2,500 | They follow the product. |
| Tests of keyframes on shared cores, of hosts' turns and of the wait's limit | Deleted with their mechanisms |
| The simulator's final read waits for a busy member; the sampler's test makes one untraced call | Not weaker: the same keys and instructions are compared. |
| The label at the write, the damaged account, the slow copy, the workers' packing, summaries as arrays, deferred calls, the training clock, the tutorial's relay | As strict as before, or stricter |
