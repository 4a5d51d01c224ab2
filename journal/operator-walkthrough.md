# Following the documents as an operator

The question: can someone who wrote none of the code deploy and operate it from `docs/` alone? The run started on commit
1940269, and its later steps used the fixes below.

## Setup

- Eleven network namespaces on one bridge, each with its own directory and a DNS name: the operator, three control hosts
  (etcd, two accountants, two coordinators), an independent helper, two edges, Mosquitto and three boards. The
  configuration was `deploy/dpsplit.toml` with one worker per edge, 5 frames/s and a feed.
- The boards generated their keys and were signed from a CSV file. Two read a looped street video (768 x 432) over RTSP.
  The third ran the file: 377 of 377 frames were offloaded.
- 150 training steps on PETS gave edge mAP50 0.47 and fused 0.81. That model was imported, reached a running device, and
  was rolled back.
- Later steps ran behind nftables rules that allowed only the documented firewall table.

## Restores

One backup was restored three times while devices offloaded. Between the backup and the first restore came an import,
a budget raise, a stop and a revocation. One device was restarted during that restore.

| Observed through | Result |
| --- | --- |
| 254 answers of `budget show --json` | No feature spend, training spend or incarnation decreased |
| `models list` | Versions 1 to 4, then 176, 707 and 872: no number was reused |
| 10,700 result lines of the devices | No version decreased, and no frame had two results |
| 2,303 feed messages | One device's frames were out of order once, between two edges after it changed edge. That is now documented. |

The revocation and the raise survived, and so did a board replacement at the second restore. No round ran, because the
fleet had three devices, so the only training spend was the restores' own charge.

## What stopped the run, or was wrong

| Finding | Fix |
| --- | --- |
| `privacy-report` and `budget plan` stated a whole-frame epsilon of 1,796, and `evaluate` 1,961 for the same model. The first two read only the moving cameras' network, so they understated. | `compute_guarantees` takes both networks for every report. The plate at `accurate` rose from 130 to 132. |
| A renewal run as root left root-owned 0600 files, which the units' user cannot open at its next start. `reset-store` and a recalibration write files in the same way. | A file that root replaces keeps the directory's owner, and so does a reset store. Giving that owner every new file was rejected: it would expose previews and results. |
| `audit --training-count 64` ended in a ZeroDivisionError | The schedule has at least 20 steps |
| An edge without coordinators logged ten warnings a second. It compares error texts, and the replicas' order alternated. | The text is sorted |
| The documented `mosquitto_sub -h 127.0.0.1` failed with a TLS error, Mosquitto could not read its key, and the firewall table blocked the feed's readers | Documents |
| The installation did not put `dpsplit` on the path. Two messages named a package on an index instead of the checkout. | Documents and messages |
| A device kept a rolled-back model for up to 44 s, which looked like a fault. Downloads are spread over 60 s. | Documents |
| A revoked device reports `edge_unreachable`, where the documents said `offloading_stopped` | Documents |
| The one-machine example runs a file on `bus-1`, and any later restore then exhausts `bus-1` | Stated beside the example. The charge itself is required by the guarantee. [Later removed](restore.md) by pacing file reads. |
| After a restore, `models list` said `deleted` for weights that could be exported. A repeated board replacement was overcharged: rho 67,501, against 50,326 for its neighbour. The log did not print the version of an import or a rollback. | In the [final review](final-review.md) |

## Open

- **One RTSP device process ended without a log line**, 30 s after the second restore. Its exit status was not recorded,
  and the kernel logged no crash. The first guess, a fenced reservation, was wrong: none was due, and a third restore did
  not reproduce it. It was very probably our own doing: within seconds of its end, a clean-up on the shared machine sent
  SIGTERM to every process whose command line held the name of a directory that this walkthrough also used. SIGTERM and a leaked `CancelledError`
  both ended a service silently with status 0, so the first is now logged and the second is an error.
- Under load, `no_faults.toml` missed D5 (98.1%), and `replicated.toml --random-faults 7` missed L3. Neither violated a safety condition.

## Input files

Each sample was saved again in many forms (encodings, line ends, separators, title rows, damaged values) and given to the
product's reader. None crashed or was misread.

| Sample | Variants | Expected result | Refused with the cause | Different on purpose |
| --- | --- | --- | --- | --- |
| Scenario | 28 | 21 | 7 | |
| Configuration | 29 | 14 | 15 | |
| Enrolment CSV | 58 | 31 | 26 | An empty cell takes the default |
| YOLO labels | 11 | 10 | | An empty file has no objects |

## Wall times

The machine was shared and heavily loaded, so these are no benchmark.

| Command | Seconds |
| --- | --- |
| `python3 -m venv`; `pip install .` | 13; 57 |
| `init-helper`; `init` | 1.0; 1.4 to 2.5 |
| `enroll` (all), `revoke`, `budget show`, `budget raise`, `models` (all), `offloading`, `rounds`, `backup`, `reset-store` | 1.1 to 2.3 |
| `status`; `budget plan`; `privacy-report` | 2.1 to 2.4; 3.3; 3.6 to 4.0 |
| `restore`; from SQLite to etcd | 1.7 to 2.8; 4.6 |
| `calibrate`; `detect` of 377 frames, enrolled; with a temporary cluster | 0.8 to 2.3; 10; 12.5 |
| `train`, 150 steps on two processes; 2 steps; four profiles of 2 steps; under `torchrun` | 103; 11; 18; 14 |
| `evaluate` on PETS; on 4 clips | 8; 4 |
| `audit` with 64 appearances; `export-graphs` | 17; 24 |
| `convert_real_footage.py`, PETS; CamVid | 12; 9 |
| `detect_frames.py`; `custom_edge_head.py` | 5; 42 |
| `simulate` of `no_faults.toml`; `check`; `replicated.toml`; 10 s on two hosts | 62; 8; 81; 24 |
| `demo` on four cores | 93 |

## Not run in that walkthrough

- The systemd units, `useradd` and `ssh`. The units were only parsed by `systemd-analyze verify`, and the processes ran as
  root, so the ownership fix was checked by file owner and not by a start as another user.
- V4L2, ARM64, `torchrun` on several hosts, the live page in a browser, and `models export --manifest` of a round's version.
- `Detector` against a running deployment. The attempt stopped at a missing `device_id`, which is now documented.
- The benchmarks, the README, and the pages on performance and scale, which were not written yet.

## Again on bare Debian 12, under systemd

The first walkthrough ran every process as root in a development environment. This one started on commit 377d5e0 from a
`debootstrap` tree with D-Bus, CA certificates and OpenSSH added. The helper's replacement and later steps used newer commits.

- Nine copies booted under `systemd-nspawn` 252 on one private bridge: the operator, three control hosts, the helper,
  two edges, Mosquitto 2.0.11 under Debian's unit, and a board that read a GStreamer RTSP server with a password.
- A second board was a QEMU guest with Debian's kernel 6.1, whose `vivid` driver gave `/dev/video0` at 5 frames/s.
- The configuration was `deploy/dpsplit.toml` with a feed, and later with `rounds.interval_s = 60`.
- The virtual environment was installed once, before the tree was copied. `sed` replaced `editor`.

### What was wrong

| Finding | Fix |
| --- | --- |
| **A V4L2 camera did not survive a reboot.** It was calibrated at 320 x 180, set with `v4l2-ctl` as documented. The driver came back at 640 x 360, and the unit exited with status 2 at every restart. No budget was lost. | The device requests the calibrated size at each open. `v4l2-ctl` in `ExecStartPre` was rejected untried: it repeats the size in a second file, and serves only the unit. |
| A camera is not read "in its current format": FFmpeg changed YUYV to YU12 | Documents |
| `make demo` stopped for `make`, `python3` and `python3-venv` in turn, and the deployment's first command for the last. `git` is absent too. No compiler is needed. | Documents |
| The broker's `enroll request` failed without `dpsplit.toml`. The steps named no package, no path for the settings and no restart. | Documents |
| `reset-store NAME` failed outside `/var/lib/dpsplit`, and the example of `serve device` failed without `--edge` | Documents |
| A replaced helper exited with status 2, because root owned its new files | Documents |
| Nothing said how renewed certificates reach the servers that `init` created | Documents |
| After `enroll helper`, the operator's `credentials/` still had the old helper's certificate, and `enroll renew` certified that key again | The command rewrites that directory, as `init` does, and writes no bundle |

### What worked

Neither unit needed a change. Each check ran once. Times are until `dpsplit status`, which takes 2 s itself, showed all ten servers.

| Check | Result |
| --- | --- |
| `make demo` in a fresh clone, on five cores | 127 s with the installation. Every checked promise held, and every goal was met. |
| SIGKILL to the main process of each of the five roles; to a device | One restart each, in 2 to 6 s; the device restarted |
| `systemctl stop` of each role and of a device | Status 0 in 0.3 to 0.6 s |
| Reboot of one control host; of all containers but the operator's at once | Everything returned by itself, the device offloaded again, and no spend decreased |
| A store member with `data/` deleted | It rejoined in 5 s |
| A helper with `data/` deleted | Status 2, and no restart |
| An edge whose own name did not resolve; an RTSP camera that was down at the start | Status 1, and restarts until the cause ended |
| Renewal, recalibration, `reset-store` and `restore` as root; a third accountant | The services and Mosquitto could read their files |
| Rounds after the helper's replacement, with 230 more devices that had no frames, in four processes | Two committed with 231 devices. The second manifest, which was exported, listed the RTSP board. The V4L2 board kept its old bundle, and was charged and left out, as documented. |
| The sandbox | The store and the device had no capabilities and a core limit of 0. The store's `credentials/` was read-only. The device's `memory.swap.max` was 0. |
| The RTSP password | In neither the journal, `systemctl show` nor `/var/lib/dpsplit` |
| V4L2 with the fix: a reboot, the driver unbound and bound again, and another size set | The camera opened at the calibrated size each time |

Under plain emulation the V4L2 board labelled all 240 frames `device_overloaded`, and reconnected every 20 s for lag. The
first suspect was the V4L2 timestamps, but PyAV alone read frames with no growing delay: the device's main thread was saturated.
With `-icount shift=0`, which ties the guest's clock to its instruction count, 201 of 202 frames were offloaded. Neither
figure says anything about a board's speed.

### Still not run

- A physical camera. A USB camera that offers a size only as MJPEG may get another size in FFmpeg's pixel format.
- A reboot of a server's kernel: containers share one, and their network was up before they booted.
- `LimitNOFILE=1048576`: the containers' limit was 20,000.
- `make test` on the bare system. No automatic test opens a V4L2 driver; one checks only that FFmpeg receives the size.
