# An independent check of the promises of release 0.3

This check was made without having written the product or its checker. `experiments/promise_check/` has its own
recorder, faults and checks, and uses nothing from `simulation/`.

```sh
python experiments/promise_check/record_history.py OUTPUT_DIRECTORY SCHEDULE SEED [VIDEO]
python experiments/promise_check/check_history.py OUTPUT_DIRECTORY
```

## Method

Every server is a `dpsplit serve` process: three etcd members, two accountants, two coordinators, the helper, two feed
services and three edges. Operators' actions are the real commands. 18 cameras send 10 frames/s; with rounds, 210 more
send 1 frame/s, a round closes every 30 s, and `dpsplit models approve --watch` runs. The cameras are the product's
`Device` with a scripted detector, in which one person crosses a line every 5 s, so the true count is known. `mixed` also
runs two `dpsplit serve device` processes on a video. A tenth of all charges, uploads and mask requests is repeated.

| Promise | Where | Check |
| --- | --- | --- |
| Charged before it leaves, durably, within the budget (B1 to B3, B5 to B8) | operations, storage | Each datagram against the grants that had arrived; each read of an account against earlier grants and receipts |
| One payload per frame or round (B4, L4) | failures | Whole bytes across hedges, edges and restarts |
| 200 distinct charged devices, one noised sum, ordered versions (M1 to M9) | rounds | Manifests against receipts and uploads; the unmasked sum minus the clipped updates |
| Only approved weights (P7) | rounds | Each datagram's model against the signatures that the approver had sent |
| One truthful result in time (D1, D2, D4) | architecture | Against the capture time and the recorded reply |
| A crossing counts once, and a returned count stays (F2) | control-room | Each answer against all earlier ones of both services; stored crossings against the scripted walks |
| Revocation and `offloading stop` within 3 s | trust | The last served release, also at an edge that returns with an old disk |
| A restore gives back no budget | storage | The same checks across it, without B5 and B6 |
| L1, L5, L6 | failures | From the results |

## Recorded runs

| Commit | Schedule and seed | Faults | Result |
| --- | --- | --- | --- |
| ee3650a | `feed` 1 and 2 | 29 | No violation. 1,656 crossings stored of 1,675 walks. |
| ee3650a | `statements` 1 | 12 | The last release was served 0.7 to 2.7 s after the start of each of ten commands. |
| ee3650a | `outage` 1 | 10 | L6 in real time: all 91,513 frames were offloaded, while each edge also restarted. |
| ee3650a | `mixed` 1 | 103 | 8 rounds. Finding 1. |
| ee3650a | `restore` 1 | 25 | No safety violation. 77 s without offloading: findings 4 and 5. |
| a228a76 | `mixed` 2 | 108 | 7 rounds, no violation |
| 11ac5ea | `copies` 1 | 29 | No violation |
| 11ac5ea | `slow_disks` 2 | 0 | No violation |
| after 058fd58 | `restore` 2 | 32 | No violation; 19 s without offloading. On saturated cores, `revoke` ran for 6.7 s and applied after 5.5 s. |
| 4b2355e | `mixed` 3 | 105 | 8 rounds, no violation. 540 results were late, on six cores that it shared with the next run. |
| 4b2355e | `copies` 3 | 29 | No violation |
| 4b2355e | `statements` 3 | 12 | No violation |
| 4b2355e | `restore` 3 | | 48 crossings for one camera, where 47 are allowed. See [Takeovers](#takeovers). The record is lost. |
| 94a7115 | `restore` 3 | 28 | No violation of F2. On four cores that also ran tests, `revoke` applied after 5.8 s, which violates the 3 s. |
| e3ebde9 | `statements` 4 | 12 | No violation. The last release was served 0.9 to 2.4 s after a command's start. It shared six cores with the next run. |
| e3ebde9 | `feed` 4 | 17 | No violation. 833 crossings stored of 850 walks, across 82 takeovers. |
| 0fc21a3 | `restore` 4 | 23 | No violation. `revoke` applied after 1.3 s. |
| 0fc21a3 | `mixed` 4 | 100 | 7 rounds, no violation. 675 crossings stored of 711 walks; 22 results were late. |
| 0e57b16 | `feed` 5 | 15 | Finding 10. Here and in a first `mixed` 5, the video was too short, so its two devices ended and counted as crashes. |
| 0e57b16 | `mixed` 5 | 105 | No violation, with a longer video. 712 crossings stored of 738 walks. |
| bbd2570 | `copies` 5 | 29 | No violation |
| bbd2570 | `feed` 5 | 15 | No answer decreased. 59 crossings for one camera, where 58 are allowed: see [Takeovers](#takeovers). |
| a74efbb | `mixed` 6 | 105 | 8 rounds, no violation. 752 crossings stored of 761 walks. |
| a74efbb | `feed` 6 | 17 | No violation. 815 crossings stored of 832 walks. |
| a74efbb | `copies` 6 | 32 | No violation. 662 crossings stored of 699 walks. |
| a74efbb | `statements` 6 | 12 | No violation. The last release was served 0.6 to 1.5 s after a command's start. |
| a74efbb | `restore` 6 | 24 | No violation; 6 s without offloading |
| a74efbb | `slow_disks` 6 | 0 | No violation |
| a74efbb | `outage` 6 | 10 | L6: 90,000 of 90,000 frames were offloaded in the ten minutes. The run was then stopped for lack of time, so recovery and F2 were not checked. The other conditions had no violation up to 80 s before that. |
| 2b01783 | `feed` 7 | 16 | No violation. 833 crossings stored of 838 walks. The fixes' author started the runs with seed 7. |
| 2b01783 | `mixed` 7 | 99 | 8 rounds, no violation, without a video. 780 crossings stored of 801 walks. |
| 2b01783 | `outage` 7 | 10 | No violation, recovery included. 4,587 crossings stored of 4,592 walks. |

The runs with seed 1 at ee3650a did not record the edges' crossings, so only their totals were compared with the walks.
The first form of that check gave a false alarm: one edge finds about one walk in 500 twice, without any fault.
It now requires that two sessions never both supply a walk, even on one edge. From the second run of `restore` 3 on, the 3 s of
a statement count from the command's start, and no longer from its end.

**Power loss.** `slow_disks` delays each `fsync` by 25 ms under strace, and requires a whole call between a write and its
acknowledgement: on two etcd members for 1,401 charges and one version, at the helper for two answers, and at an edge and
then the service for 226 answers with counts. A first attempt with 100 ms, on saturated cores, acknowledged nothing early
either, but store reads timed out and no round committed. This shows the order of calls, and not what a disk keeps.

**Can the checks fail?** A copy without SQLite's `fsync`, with half the charge, half the coordinator's noise and doubled crossings
violated B1, B7, M7, F2 and the durability of answers and counts. The check of etcd's `fsync` has not been shown to fail.
Edits of a record violated B3, B4, D1, D2, M1, M5, M9, P7 and the statement's limit.

## Findings

Each has a regression test.

| | Fault | Fix |
| --- | --- | --- |
| 1 | A feed service that was cut from the edges and its peer answered at once with old counts, so no client turned to the peer. | It waits up to 2 s, and a client asks the peer after 0.8 s. |
| 2 | Observed seconds fell from 24 to 23 (random seed 117). A merge took them from the record with more frames. | Total and peak are selected apart. |
| 3 | A service that restarted within 75 s of copying an open minute kept a lower count than its peer for ever. The simulator's F2 excused it in seed 117. | A start repeats the last copies. |
| 4 | After a restore, every camera with a later approval refused the restored version, and the unattended approver waited for the next round. | It signs that version again, and `restore` names the step (058fd58). |
| 5 | After such a refusal, a camera ignored a new version for up to 60 s. | A new version ends the backoff. |
| 6 | M4 failed in seed 114: a device downloaded the version that it held. A move to a lagging edge during a retry reproduces that. | The retry ends. |
| 7 | From reading: the simulator joined two attempts at one download, which would violate M4 falsely. | It starts over too. |
| 8 | After a takeover, a line near the border at which objects enter could count one object twice. | See [Takeovers](#takeovers). |
| 9 | One unreachable server delayed each statement by 1 s, before any other server was told. | See [Silent servers](#silent-servers). |
| 10 | A service that was cut off for 8 s still answered with old counts after the wait of finding 1. Only a client that reached the peer in time was protected. | It refuses while it reaches no edge and no peer. The test of finding 1 had expected the old answer, and now expects the refusal. |

**F2's excuse was too lax.** With a change of service, any one edge fault passed, even a clock step; any two lost disks
passed for ever. It now needs both the returning service's copy and an edge's to be cut off. On 37 recorded schedules,
the stricter rule failed only seed 117, where it showed finding 3.

**The earlier P7 report** did not recur. The simulator reads the packaged model's digest at the end of a run, so a
checkout that changes that file meanwhile would give such a report. That is an explanation, and not a reproduction.

## Takeovers

The feed service cannot have added the 48th crossing: copies and backups are merged by their maximum. It cannot remove one either,
because its claims compare ranges of sequences, which two sessions never share. So `sweep_takeovers.py` runs only the real
mechanism and two workers' heads and counters. Each figure is from 4,000 walks, with 32,000 takeovers within 2 s of the crossing.

| Scene | Counted by both sessions, before and after the fix | Takeover times that lose the crossing, before and after |
| --- | --- | --- |
| A car enters past a line 25 pixels from the border | 18, 0 | 0.43 s, 1.03 s |
| A person enters past a line 10 pixels from it | 6, 0 | 0.33 s, 0.90 s |
| A faint person enters past a line 20 pixels from it | 0, 0 | 0.70 s, 0.79 s |
| The recorded scene, with the line in the middle | 1, 0 | 0.57 s, 0.58 s |

The first two figures before the fix are from an earlier form of the script, which did not separate the directions. With 400 walks
each, slow objects, a pause past the line, exits and epsilon 16 gave no double count in 24,000 takeovers. At 5 frames/s there was
one in 12,000, and the uninterrupted worker counted one walk twice as well.

**A real double count.** A new path at the border is extended back to where its object entered. A session that had just taken over
did that for an object that was already in the picture. Paths that start in the first five counted frames are no longer extended,
which also covers a changed layout. Limiting the extension to the time since counting began gave the same figures with more code.
The fix loses far more crossings than it saves from doubling, but F2 forbids a double count and allows a gap.

**The recorded violation was probably something else.** In the scripted scene, a person vanishes in mid-picture, and the next one
appears 1.5 s later, 105 pixels back. The old track sometimes moves to the new person, and crosses the line backwards about 3 s after
the walk. That was 8 of the 9 extra crossings in the five runs that recorded directions; the other was a second track of one session.
In the sweep, 0.65% of the takeovers put the true crossing in one session and such a false one in the next. The check ignores
directions, so it reports that as one walk from two sessions. It stays that strict, and prints the crossings. In `feed` 5 at bbd2570 it
reported exactly that: a forward crossing 0.28 s after the walk, and a backward one from the next session after 2.78 s.

## Silent servers

A command asked every server for its statement before it signed, and a silent one took the whole timeout of 1 s. Signing first is
wrong: after a restore, one edge may hold the only copy of a revocation, which the new statement would undo. The command now waits
0.2 s for the rest once a majority confirms the highest statement, and for the whole timeout if that statement precedes a restore.

| The last served release after the command's start, with an unreachable server | Six commands of one run |
| --- | --- |
| Before, on four cores (`statements` 3) | 1.8, 1.9, 2.0, 2.1, 2.1 and 2.3 s |
| After, on six cores that a second deployment shared (`statements` 4) | 1.4, 1.5, 1.5, 1.6, 2.0 and 2.4 s |

About 1 s of each is Python's start. The two runs had different loads, so they do not measure the gain of 0.8 s exactly.

## Random schedules

`dpsplit simulate examples/scenarios/replicated.toml --random-faults SEED`, on a machine whose other cores ran other work:

| Commit | Seeds | Cores | Safety | L3 |
| --- | --- | --- | --- | --- |
| 0409b51 | 100 to 112 | 10 | No violation | Met in 3 of 13; lowest 82% |
| 0409b51 | 113 to 149 | 10, shared with the runs above | Findings 2 and 6 | No evidence: down to 0% |
| a969f34 | 100 to 112, 114, 117, 146 | 9 | No violation | Met in 9 of 16; the others 60% and 88 to 95% |
| 4b2355e | 200 and 201, of 50 that were planned | 8 | No violation | 82% and 97% |
| a9029fd | 400 to 449 | 8 | No violation | [Met in 37 of 50](other-districts-rate.md#fifty-schedules-and-frames-in-flight) |

L2 was missed in all of the first 13 schedules, in 11 of the 16, and in 5 of the last 50.

## Replaced tests

| Change | Verdict |
| --- | --- |
| The bound in `test_rollback` | Stricter: a window of 20% instead of 100%, around the documented charge at 60 frames/s plus one grant |
| Learning in fog | Weaker, and it cannot be restored. The old tests required a gain of 0.05 without labels. Five rounds without labels now change the loss by +0.3%, against -7% with labels. A new test bounds that harm at 2%. The bounds on a step's noise and its damping are back. |
| The removed test of masked pixels in an update | Restored, from the camera's frames to the clipped update |
| The noise test of `evaluate` | Weaker: a loss of 0.1, where 0.88 falls to 0.38. It now requires a third; the old half applied to an epsilon that no longer exists. |
| `benchmarks/edge_load` stopped comparing at a gap | Weaker. It now replays the edge's flush. Under overload, about 510 of 46,201 replies differ without the flush, and none with it, which confirms the suspected cause. |
| The checker and its tests, dcc17b2 to 4b2355e | Moves and renames only, apart from F2 above. The scenario and the schedules' generator are unchanged. |
| The two tests of a slow recording | The same limits. "Exactly one slowdown" went with the design. |
| The audit's test of heads in a video (e7fd6d9, c0a145f) | Weaker twice: a pedestrian replaced a cyclist, and a covered centre replaced a median error under 12 pixels, which any large region passes. Both conditions now apply, but the error is exactly 12, so the bound includes it. |
| `test_trainer.py` (0395949) | Weaker in two points, both restored: the frames' discarding after an update, and a gradient that raises (`test_model_work.py`). The case of an earlier request's update is new. |
| `test_packet_capture.py` (13a4d5e, 3320bff, da61cc2) | As strict, by reading: the same links and control findings, with every release sampled. The accountant's datagram calls are decrypted and scanned; like its TLS calls before, they are not compared with the recorder. A frame with only a few clean cells gives no fragment to search for. |
| The removed `test_device_memory.py` (b88e963) | Nothing is lost. It tested `create_memory_file`, which went with the frame bank's file. |
| The cut-off feed service (460dafb) | Stricter: the old test required the stale answer. It now also requires the right count once the link is back. The cost: with every edge and the peer down, a healthy service refuses queries, and a backup lacks counts and exits with 1. |
| Reserved ports (0a077e8) | As strict, but no test starts servers on the ports that `feed init` chose. The cause is confirmed: a second process whose only candidate is the accountant's port gets it after a plain `init`, and `up` fails with "Address already in use"; with the reservation it gets none. `test_upgrade.py` still had that race after `feed init`, which is fixed. The commit lacked `tests/support/releases.py`. |
| The flag `takeover` (61cad10) | As strict: the alerts' test covers the same six states. With real processes, two edges and an RTSP camera, 120 s without a fault had no flag. A killed edge and the return to it gave `takeover` for 8 s of that minute, and `devices` showed no alert. A restart of the device gave missing time and no flag. |

## The check after the last fixes

This check covers 5247845 to a74efbb, and changed no source. Each schedule ran once with seed 6 on eight cores of its own, except that
the sweep and the probes below shared the first ten minutes of `outage`. In three of the 3,521 walks of the other six schedules,
one session found a second crossing on another track, which F2 leaves to tracking errors.

| Question | Method | Result |
| --- | --- | --- |
| Can a hedged call write twice? | Two real coordinators, a hedge delay of 0.1 to 4 ms, and 60 imports or rollbacks, each with its approval | No. 120 attempts gave 60 versions and 60 log entries, and each approval served. `SERVE_VERSION` compares revisions and serial numbers, and the approver repeats after a conflict. Charges are never hedged, since their timeout is at most 3 s. |
| Does a deferred crossing break F2? | `sweep_takeovers.py 10` for all 13 scenes, and reading | No new cause. Both sessions counted a walk in 1 of 400,000 takeovers, in the known `pause` scene. In 36, the second added a backward crossing; 28 of those were in the recorded scene. A crossing that is still deferred when its path or session ends is lost. |
| Does the simulator's lead of 40 ms ease a goal? | Reading, and the reports of earlier runs | Not against a live stream, whose frame precedes its tick by at least 40 ms. Six full devices had a median latency of 48 ms with and without the lead. See finding 14. |
| Are the changed tests as strict? | Reading | Those in `tests/edge` are additions. `test_trainer.py` requires more of the first round. `test_simulated_camera.py` is weaker: it allows a frame 40 ms early, which is the design, and a whole period early after a skip. |

These findings were open at a74efbb. Findings 11, 13 and 14 were fixed afterwards, the first by keeping 2 s of another service's watched
frames. Finding 12 was fixed last: a renewal subtracts the unsent ticks, and this check's B6 lost its extra second. Subtraction alone
would make a source below about 1 frame/s renew in a loop, since those ticks use up its grant, so such a source waits for them to leave.

| | Fault | Evidence | Proposed fix |
| --- | --- | --- | --- |
| 11 | **The miss of F1 is real.** A client changes its feed service after any call that takes 0.8 s. The other service receives the watched frames too, but `LiveFrames.add_part` drops them until it has a reader. Counts are not affected. | In the [run with 537 of 553 frames](other-districts-rate.md#the-first-round-and-downloads-from-a-slow-server), 16 cameras each lack one frame near 22 s, when the answers change from `feed-0` to `feed-1`. With the real `FeedReader` and two `LiveFrames`, one reply that took 1 s lost 15 of 75 frames, and one that took 0.6 s lost none. | Keep the recent frames of cameras without a reader. Let a request name its last release, and resume after that if the cursor is another service's. |
| 12 | **A killed live camera can exceed B6.** A renewal asks for a whole grant beyond `spent_total`, which includes the ticks of the next 200 ms. Only budget is lost, and no privacy. | The real state machine at 15 frames/s held 18,003 charged and unsent frames after a renewal, where the bound is 18,000; with no lead, exactly 18,000. It takes a kill within about 0.2 s of the renewal. This check's own B6 allows 1 s more, so it cannot see that. | Subtract the cost of unsent ticks in `Budget.build_request`, or add the pending ticks to the documented bound. |
| 13 | The timer of a slow download survives a failover, and then leaves the new edge. | With a mock link and 10 s rounds, the new edge was left after 1.74 s of its 2 s. | In `_download_serving_model`, restart the timer when the edge changes. |
| 14 | After a stall, a simulated camera supplies the next frame up to a period before its tick, which no live source can. `promises.md` and the report's chart say that latency counts from the capture, although it counts from the tick. | From reading. It applies to at most one frame per skipped one: 842 of 671,884 in seeds 500 to 549. | Wait until 40 ms before that tick, and remove the test's exception. Write "tick" in both texts. |

## The check after the refactorings

This check covers 311fa27 to c82fd3e. It was made without having written those changes, against the four promises of the mission
and every condition in [promises.md](../docs/promises.md). P6 and L6 were not run. The fixes below have had no independent check.

| | Fault | Evidence | Fix |
| --- | --- | --- | --- |
| 15 | **After a restart without a quorum, store members disagreed, and some dropped acknowledged charges.** | Random seed 1022 violated B1, B6 and B9. Its members ended at revisions 555, 555 and 594. | [A snapshot before learners join](#members-that-disagree) |
| 16 | A feed service with a backlog returned a lower count once its peer was killed, although the edge was reachable. | It returned 1 after the peer had returned 2. | One of several services refuses whenever an edge's reports are unread. |
| 17 | Only a query's first page waits until a service is current. A later page that took 0.8 s went to the other service, even if that one refused first pages. | From reading, then with mock services | Later pages stay with one service. Another must answer the first page before it continues. |
| 18 | One edge with a round trip above about 1.8 s made both services refuse. The wait of 3.5 s did not cover the running poll and a new one. | At 2.6 s, both refused four of six queries. | The wait is 6.5 s. |

Each has a regression test.

### Members that disagree

In seed 1022, one member's disk filled, and a second member was killed while it admitted the first. The store restarted from the third
disk. The accountants' later reads and writes were consistent, so S1 held. But in the final read, every account lacked its second write
after the restart, and none its first. That is what a member with shifted revisions does: the first comparison names a revision from
before the restart, and the second one a revision that this member has numbered differently.

etcd commits its database on a timer, and does not flush a record that only raises the commit index. So a killed member may have applied
a write that `--force-new-cluster` then drops from its log. The database keeps the write. Learners replayed the log, and lacked it. That
cause is inferred for seed 1022, whose earlier log was overwritten. The test builds such a disk, and the members then disagree.

An etcd that starts from a snapshot has no earlier entries, and sends its database instead. So the fault needs a store without a
snapshot, which means fewer than 5,000 log entries: a new or restored store, and every simulation of this length. The first voter now
runs once with `--snapshot-count 1` if it has fewer than three snapshot files, which costs one more start of etcd. The 32 tests of etcd
pass on 3.5.16, and the eight that were run pass on 3.4.23. `experiments/store/` was not run again.

The first guess was a lost write at the restart; the accountants' records showed that the missing writes were 13 s later. **The checker
does not compare members**, and found this only because the final read went to another member than the accountants' calls. Earlier
schedules may have had the fault unnoticed. The fix does not repair members that already disagree.

### Seeds 1001 to 1050

Each ran once on 8 cores: ten at 8bd3598, 25 at 9b1e935, and the last 15 at 1100a42, with the fixes. From seed 1019 on, a run's start
overlapped the previous run's final check. Only seed 1022 violated a safety condition, and no process crashed. For lack of time, tests,
analyses or the recordings below shared the cores during 29 runs: 1003 to 1010, 1015, 1016, 1021 to 1025, and 1028 to 1041.

| Goal | Met with own cores | Met with shared cores | Misses with own cores | Misses with shared cores |
| --- | --- | --- | --- | --- |
| F1 | 1 of 1 | 3 of 3 | | |
| L1 | 21 of 21 | 24 of 29 | | 1003, 1010, 1025, 1036, 1037: up to 17.6 s |
| L2 | 15 of 21 | 17 of 29 | 1002, 1012, 1020, 1043, 1045, 1047: up to 12.8 s | 1009, 1010, 1015, 1021 to 1023, 1029, 1033 to 1036, 1038: up to 15.1 s |
| L3 | 3 of 21 | 1 of 29 | All but 1026, 1027 and 1049: down to 25% | All but 1007: down to 0% |
| L5 | 21 of 21 | 24 of 29 | | 1023 to 1025, 1034, 1040: up to 23 s |
| D5 | 8 of 16 | 11 of 23 | Down to 71% | Down to 45% |

**The cores were saturated.** From seed 1007 on, they were sampled each second. They were 77 to 98% busy or stolen over a run, of which
the hypervisor took up to 15%, and at least 93% in some second of every run's worst fault. In the three histories that were listed by
second, district and edge (1014, 1019 and 1020), frames timed out at healthy edges of all districts in the same seconds. In the misses
of L2, the approver, which has a low priority, took 4 to 10 s of the 10 s. The misses of L1 and L5 were not traced one by one.

As a control, 311fa27 ran the same seed beside main. It differs by 166 lines from the code that met L3 in [all of seeds 500 to
549](other-districts-rate.md#fifty-new-schedules).

| Seed | L3 at 311fa27 | L3 on main | Frames offloaded at 311fa27 | On main |
| --- | --- | --- | --- | --- |
| 1019 | 91% | 75% | 94.2% | 95.1% |
| 1020 | 81% | 36% | 86.7% | 77.8% |
| 1021, with shared cores | 27% | 0% | 71.3% | 69.8% |
| 1051, with at most 1% stolen | 99.8% | 100% | 95.5% | 95.8% |
| 1052, with at most 1% stolen | 99.3% | 100% | 95.6% | 96.5% |

The last two pairs ran at c82fd3e, after most of the machine's other work had ended, and main met every goal in them. So the machine's
load explains most misses. Main's L3 was lower in all three loaded pairs, which are too few to exclude a regression under saturation.

### Recorded runs of this check

The recorder had two defects. Its processes imported the installed package, whichever checkout held the script. And its B6 dated every
run to the end of the record, and took 10 frames/s for all cameras; it now uses each scripted run's own frames. The new schedule `lag`
slows or cuts links between edges and feed services, and the checker reports the longest time in which neither service answered.

| Commit | Schedule and seed | Faults | Result | Longest time without an answer |
| --- | --- | --- | --- | --- |
| Before 1100a42, with fixes 16 to 18 | `lag` 1101 | 9 | No violation. 668 crossings stored of 680 walks. | 5.3 s |
| 1100a42 | `feed` 1102 | 15 | No violation. 822 of 842. | 2.6 s |
| 1100a42 | `copies` 1103 | 27 | No violation. 647 of 681. One answer lacked counts while an edge was wiped and the peer was cut off. | 3.8 s |
| c82fd3e | `mixed` 1104, with a video | 107 | 7 rounds, no violation. 662 of 684. 512 results were late, on six cores. | 3.0 s |
| c82fd3e | `restore` 1105 | 23 | 6 rounds, no violation; 6.3 s without offloading | 5.8 s |
| c82fd3e | `slow_disks` 1106 | 0 | 2 rounds, no violation. 523 results were late, on five cores. | 1.3 s |
| c82fd3e | `statements` 1107 | 12 | No violation. The last release was served 0.8 to 1.8 s after a command's start. | 1.0 s |

### The changed rules and checks

By reading, the refactorings of the store's SQLite layers, the device's frame path and the checker keep their behaviour. Of the CLI,
only the adapter and the commands for backups, budgets, policy, rotation, servers, the store and the feed were read. The store's calls
changed their encoding under the same protocol version, so servers of 311fa27 and main must not be mixed; 0.2 refuses both anyway.

| Change | Verdict |
| --- | --- |
| F1 takes only the owning edge's replies | Matches the promise, since an edge refuses a release within 1 s only while it is saturated. As before, the check believes a refusal. Only 4 of the 50 schedules had anything to measure. |
| The observer drops replayed frames | No weaker than `FeedReader`, which drops every frame that is not newer than the last. |
| L2 counts devices that never load a version | Stricter than before, but **weaker than the promise** in two ways. As before, any fault excuses every aborted round, so four runs met L2 without any commit. And a device's own fault also excuses its delay before that fault. |
| M1 with a lost host | **Weaker, and disclosed.** That host's uploads are taken on trust, and M7 skips the rounds that list them. The report names the host. The minimum of 200 and all other devices are still checked. |
| B6's renewal | Stricter. The tightened independent check holds, also for killed cameras. |
| A feed service refuses while it is behind | Findings 16 to 18. **Both services still refuse** for as long as both read a backlog, even of one edge, or each copies from the other. A lower count remains possible if a service reaches neither that edge nor its peer, which `promises.md` allows. |
| A hidden person's crossing | It only removes counts. A person who returns under a new track, away from the companion and before the line, can still count twice. That is a tracking error, outside F2. |
| The takeover score | No safety condition depends on it. A standby that misses a tenth of the deadlines takes over only from a primary that misses a third. Without hedges, a device leaves an edge that answers late only after 450 releases, which is 30 s at 15 frames/s, so L5 can be missed there. That is from reading. |

## Not covered

Canary pixels, the decoys' distribution, P6, M10, D3, clock steps and full disks were left to the simulator and the audit.
The scripted cameras' updates are random vectors. Link faults act above TLS, and miss etcd's peer links. The SQLite store
as the fleet's store, MQTT, rotation and several hosts were not run.

## Open findings

- A jumping track gives a false backward crossing in 0.2% of the sweep's walks, against 1.2% before the [rule for gaps](track-jumps.md).
- **F2 is not absolute.** It rests on the counter's margin and the delay of 0.25 s. A person who stops for 1.5 s exactly at that margin
  (`sweep_takeovers.py 10 pause`) was counted by both sessions in 6 of 96,000 takeovers at 138bc7d, and the recorded scene in 1 of 64,000.
  An uninterrupted worker counted 12 of those 12,000 pauses twice, but other ones. Requiring a new session's first paths to start a margin
  before the line is untried; it would lose more crossings.
- A takeover cost about 1 s of crossings on average in `feed` 4. A single one can cost over 2 s, by addition: a killed edge loses the
  smoother's 0.55 s and up to 1 s that it has not reported, the takeover takes 0.3 s, and a slow or entering object needs up to 1 s.
- A statement takes over 3 s if the operator's command gets no CPU: 5.8 s on four saturated cores, before finding 9 was fixed.
- In a video, the audit places a head at the top centre of a person's box. Of six rendered people, that region covered the face's centre
  in 73% of the frames for the tested pedestrian, and in 0 to 35% for the other five.

## Power loss on eight machines

Eight machines ran 440 devices with rounds of 15 s. The power was cut on a host of a store member, an accountant and a feed service, then on an edge, then on half of the devices, and then on all three store hosts at once. In that one run, no safety condition was violated, six versions committed, and every watched release entered the feed. On its nearly saturated hosts, L1 was 10.2 s, L5 11.0 s and L2 19.8 s.
