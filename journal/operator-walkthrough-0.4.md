# Following the operator's procedures of 0.4

A model followed `docs/buses.md` with `groups.md`, `docs/on-call.md`, and the planners' procedure in `docs/counts.md`, starting from a3947680. It read the source for the two suspected faults below, and after a step had failed.

One machine ran, on two shared cores, a SQLite store, an accountant, a coordinator, a feed service and the edges `south` and `north`. One `serve cameras` board had its own directory, and two cameras on one looping RTSP stream of `vtest.avi`, at 640 x 360 and 15 frames/s. For the link's faults, it ran in another network namespace, behind a TUN link with delay and loss. The CSV files had a byte order mark, CRLF, semicolons, decimal commas, an empty last row and German dates. Each time below is from one run, and is an upper bound set by the polling.

## Steps followed

| Page | Step | Result |
| --- | --- | --- |
| Buses | Roll-out 1, 3 to 7 | Both cameras offloaded within 15 s of their start. |
| | Ignition, as SIGKILL and a new start | They offloaded within 10 s. |
| | A dead zone of 57 s | The replay was stored 8 s after the return, and again logged as stored at 16 s. The one whole minute without a restart had `missing_s` 0. |
| | Home edge, pause, route, and their removal | Cameras moved within 10 s, each way. |
| | A model on 10%, `compare`, 100%, `approve`, `remove` | `set` took 15 s, and the camera had the version 10 s later. |
| | Parked cameras | `parked` within 10 s |
| | Counts by place, and the page's *Map* in Chromium | The cells held 359 tracks, against 357 from `--kind track` a moment earlier, with the cameras running. |
| On call | A killed edge and store | `status` named both, and marked three servers `blocked by`. They were `ok` after a restart. |
| | A round trip of 160 ms | `Late at` and `slow_link` within 21 s |
| | A stream that stalls for 0.25 s in every 0.6 s | `late_frames` within 21 s |
| | `silent`, `acknowledge` | As described |
| Counts | Steps 1 to 5, a token, curl and the pandas example | As described. A file in Windows-1252 was refused with its row and the remedy. |

## Not followed

- systemd, `journalctl`, the installation under `/opt`, and a real reboot, so a later boot's recognition was not tried.
- Running as another user than root: that user was not permitted to execute the installed `dpsplit`. The fault of the mask's owner below is inferred from the file's mode.
- etcd, clocks, a full disk, an overloaded edge, the other camera alerts, Prometheus, MQTT, Grafana and a GIS.
- The DuckDB query. No hour had ended, so `feed export-sums` wrote no Parquet file.

## `status` passed while no camera had a session

With all packets of the board dropped for 32 s, both cameras were `silent`, and `status` exited 0. Every server was healthy, and a district without frames is never late.

The command now asks the feed services for the number of cameras that are `silent` and not acknowledged. It exits 1 if they outnumber those that are `offloading` or `idle`. The same fault then gave `Most cameras are silent: 2 of 2`, and exit status 1. It passed again after an acknowledgement.

| Option | Verdict |
| --- | --- |
| Compare the edges' sessions with the enrolled cameras | It fails every night for buses, and during each roll-out. |
| Compare with the sessions of some minutes ago | It needs a history, and passes again while the outage lasts. The Prometheus rule `ManyCamerasStopped` does this. |
| The feed's unacknowledged `silent` cameras | Chosen. The feed already knows parked hours, pauses and revocations, and an operator can exclude a retired camera. The cost is one request per partition, which lists no camera. It was not timed on a large fleet. |

Limits:

- The servers cannot tell a camera that is off from one that is cut off, so a fleet that is off without parked hours fails `status`.
- One silent camera never fails it. Otherwise stopping the tutorial's camera would fail every script that waits for the servers.
- A camera that has never reached an accountant or an edge is `never_seen`, like one that is not yet installed, and is left out.
- The check runs only if everything else passes, and not on the page, whose tiles show the same cameras.

## A paused camera's `late_frames` alert is not stuck

Two cameras with `late_frames` were paused, while their stream kept stalling. The alert was there after 30 s, gone after 41 s, and stayed away. The edge calls a camera late until fewer than three of its last four intervals of 5 s are, and the feed holds every such alert for `FLAG_HOLD_S`, which is 30 s. Any other end of the cause takes as long, so the code is unchanged, and `groups.md` now gives the delay.

## Corrections to the manual

| Page | Fault |
| --- | --- |
| Buses | The mask was made after `chown`, as root with mode 600, so the unit's user could not have read it. |
| | The linked command writes `calibration.toml`, which would mask every camera of the board. A relative `calibration` counts from `/etc/dpsplit` once the file is installed; such a path ended `serve cameras` with status 2. |
| | The linked `install` of the unit names a file that is in `deploy/`, and the `cameras.toml` with the passwords stayed readable by every user. |
| | `enroll request` suggests an `enroll sign` without the CSV file. |
| | The roll-out's restarts triggered the limit on short runs, which shortens the dead zone that a grant covers. The route check did not say so. |
| | "The last line" about positions is absent if all time has one. The *Map*'s list shows *Only fixed cameras* until it is opened. |
| Groups | `groups remove --version` exits 2 after a trial with `--label`. `compare` has no rates in the setting's minute. |
| On call | For the stalling stream, the board's log named no setting in 50 s. "Does not answer" is printed as `get_health on ... failed`. |
| Counts | Step 1 did not name the labels that step 2 uses. With `--total`, a day has 172,800 s, which step 4 did not explain. |

## A test that failed by chance

`test_comparison_sums_each_cohort_since_the_setting` failed in four of six parallel runs. It stopped its edges once the crossings had arrived, and in the failed runs their observed time had not, so no rate existed. It now waits for the rate, with the same assertions, and passed 12 of 12 such runs.
