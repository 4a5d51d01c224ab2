# The upgrade from 0.3 to 0.4

## The problem

374 commits since 2e39289c replaced the wire protocol, the broker, the camera's processes and the layout of the package. The changelog had one line per change, and nobody had followed its steps. The tests opened a store, counts and backups of that commit, but no test ran a camera, a broker or a round across the upgrade.

## Names

Both commits ran side by side, and a script compared what they print.

| Compared | Gone or changed |
| --- | --- |
| Every command, option and default; the signatures of `dpsplit.api`; every configuration key | None gone. `counts --interval` has another default for the new map cells only. |
| Every name in code spans of the earlier manual, and the benchmarks' options | `benchmarks/edge_failover.py` with `--fault`, and `--measured-s` |
| The JSON keys of 19 commands on one deployment, of `detect`, `evaluate` and `report.json`, and 30 metrics | None. `budget plan` now states 30.2 GB a month instead of 28.1. |
| The earlier example program, scenarios and configuration | The program runs, and the files load. |

The keys of `audit --json` and of MQTT's detections were not compared.

## Data

The earlier simulator wrote two deployments, on SQLite and on etcd 3.5, with 220 accounts, two feed services and committed rounds. Its servers and cameras then added a mask, lines, a zone, revocations, a backup, a broker's saved session, and 20 s of reports that no feed service had read.

| Check | SQLite | etcd |
| --- | --- | --- |
| A camera's crossings, as 0.3 reads a copy of the disks and as 0.4 reads them | 84 and 84 | 69 and 69 |
| Distinct crossings that the saved session got | 84 | 69 |
| Exported versions | 3, identical | 2, identical |
| Results of a 0.3 camera at 0.4 servers | 1,101, all local with a reason | 440 |
| A 0.4 camera at 0.3 servers | Local as `starting`, and offloaded after their upgrade without a restart | The same |
| A file that 0.3 had released | `repeated_frame` | The same |
| The backup of 0.3, restored by 0.4 and by 0.3 | Both open | Both open |

`tests/cli/test_running_upgrade.py` repeats the cameras, the session, the mask and a round on SQLite.

## What failed

- **`status` of 0.4 told the operator that an old edge's UDP port does not answer.** That is true, but it points to the firewall, and hid the protocol error of the same call. An old accountant still gets that text, since `status` calls no versioned method of it.
- **The way back was incomplete.** A restore repeats logged imports, so 0.3 got the packaged model of 0.4, which does not fit its graphs. It names that cause, and the changelog now has the step. Running a 0.3 camera after that step was not tried.
- **A wrong guess:** that a round which is open at the upgrade aborts at once. The new coordinator takes it over, and closes it at its time.

Upgrading cameras first would also work, but each would then be local until the servers follow. The steps upgrade the servers first, because only they can list the cameras that remain.
