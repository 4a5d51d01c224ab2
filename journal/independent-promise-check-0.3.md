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

The runs with seed 1 at ee3650a did not record the edges' crossings, so only their totals were compared with the walks.
The first form of that check gave a false alarm: one edge finds about one walk in 500 twice, without any fault.
It now requires that two edges never both supply a walk.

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

**F2's excuse was too lax.** With a change of service, any one edge fault passed, even a clock step; any two lost disks
passed for ever. It now needs both the returning service's copy and an edge's to be cut off. On 37 recorded schedules,
the stricter rule failed only seed 117, where it showed finding 3.

**The earlier P7 report** did not recur. The simulator reads the packaged model's digest at the end of a run, so a
checkout that changes that file meanwhile would give such a report. That is an explanation, and not a reproduction.

## Random schedules

`dpsplit simulate examples/scenarios/replicated.toml --random-faults SEED`, on a machine whose other cores were busy:

| Commit | Seeds | Cores | Safety | L3 |
| --- | --- | --- | --- | --- |
| 0409b51 | 100 to 112 | 10 | No violation | Met in 3 of 13; lowest 82% |
| 0409b51 | 113 to 149 | 10, shared with the runs above | Findings 2 and 6 | No evidence: down to 0% |
| a969f34 | 100 to 112, 114, 117, 146 | 9 | No violation | Met in 9 of 16; the others 60% and 88 to 95% |
| 4b2355e | 200 and 201, of 50 that were planned | 8 | No violation | 82% and 97% |

**L3 is not met.** fc794fe spreads the uploads and lowers the trainers' priority, and changes neither the check nor the
scenario. L2 was missed in all of the first 13 schedules, and in 11 of the 16.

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

## Not covered

Canary pixels, the decoys' distribution, P6, M10, D3, clock steps and full disks were left to the simulator and the audit.
The scripted cameras' updates are random vectors. Link faults act above TLS, and miss etcd's peer links. The SQLite store
as the fleet's store, MQTT, rotation and several hosts were not run.

## Open findings

- `restore` 3 at 4b2355e stored 48 crossings for one camera, where the check allows 47: two edges supplied one walk. Whether a
  takeover counted it twice or a noise track crossed the line is not diagnosed.
- With a partitioned edge on six shared cores, `revoke` applied 3.3 s and `offloading stop` 4.1 s after the command's start.
  The check counts its 3 s from the command's end.
