# Shortening the manual

The README and `docs/` had 21,000 words by `wc -w`, 18,500 without table punctuation. A new operator needed five pages to get
counts from a camera, and four pages each had a table of failures. The target was 14,600.

| Change | Why |
| --- | --- |
| A tutorial replaces the one-machine sections of the README, `deployment.md` and `control-room.md`. | None of them went from a live camera to a count. |
| `failures.md` has the only table of failures. | The four overlapped. |
| Tables of options are gone from `training.md`, `simulation.md`, `cameras.md` and `control-room.md`. | They repeated `--help`, and had begun to differ from it. An unknown `on_event` already lists the valid ones. |
| `promises.md` states each condition once, with its thresholds and blind spots. | Its second column restated the checker's code. |
| Mosquitto's settings are files in `deploy/mosquitto`. | The tests had their own copy of the access rules, and now read the shipped ones. |

Stripping the spaces from tables would have removed 2,500 "words" and helped no reader. The two proofs keep every step.

## The second pass, for 0.4.0

The README had grown to 2,228 words, two thirds of them known issues, and `docs/` to 50,721 in 30 pages. Each fixed bug had added a sentence where it fitted, so a procedure's steps stood among its exceptions. Speed figures were in ten pages. The targets were 900 and 30,000 words.

| Change | Why | Words by `wc -w` |
| --- | --- | --- |
| The known issues have a page, grouped by who meets them, with an action for each. | The README's table gave no action, and mixed a planner's issues with a store's. | README: 2,228 to 724. The new page has 1,700. |
| A page keeps what a user does, sees or must allow for. Timeouts, state machines and the reasons for them went to the journal. | Nobody acts on a standby's points or a probe's rate. | `failures.md`: 2,784 to 959. `trust.md`: 1,868 to 800. `storage.md`: 2,367 to 1,150. |
| Speed figures stand in `performance.md`. | An update had to find them in ten pages. | 1,162 to 1,500 |
| RTSP joined `cameras.md`, several cameras `boards.md`, and data sets `training.md`. | Each pair cited the other at every step. | 7,218 to 3,200 |
| The promises, the guarantee and the two proofs are unchanged. | Their exceptions are their content. | 5,740 |

`docs/` ended at 34,500 words, or 30,100 without table punctuation, so the target is missed. The next 4,000 words would have been the tables of attacks and of accuracy, which are the evidence for the README's claims, or the scenario keys, which no `--help` lists.

A script compared the old pages with the new ones by word triples, and appended each passage that was not covered to the file of its decision, which [a later pass](#what-the-cut-had-lost) merged. Another listed every name in code spans of 2e39289c's manual that the new one lacks. What remains on that list is the names of deleted features, moved source files, and the options and inputs of measurements that moved. A third checked each documented `dpsplit` command and option against the parser. `tests/test_documentation.py` keeps the links, and the known issues' numbers, in step.

### The tutorial's round trip

`tc netem` needs root and a kernel module, which the test machine lacked. A second machine would have doubled the steps. `benchmarks/delayed_link.py` reuses the latency benchmark's relay, and the tutorial's test runs it.

One scripted run from a fresh clone, on two cores of a machine with a load average of 100, with PETS over RTSP and an imported line:

| Step | Seconds |
| --- | --- |
| Clone and `pip install`, from a nearby package cache | 67 |
| `init` and `up`, with a cold Numba cache | 78 |
| From the relay's start to the first offloaded result | 19 |
| Waiting, `devices` and `counts` | 33 |

99.7% and, 30 s later, 99.2% of the frames were on time, behind 94 ms. A file as the source had 100%.

The same footage as a file after the stream gave `repeated_frame`, as documented, but also the alert `late_frames` with the cause `board`: an edge cannot tell a repeated frame from a missed slot.

## A newcomer's walkthrough

A model that had not written the manual followed it from a fresh clone of 9b5d72f5, with only the README and its links. It had two cores of a machine with a load average of 110 to 140. The camera was `tests/support/rtsp_server.py` with PETS at 640 x 480 and 15 frames/s, behind the tutorial's relay of 90 ms. Chromium drew the line on the page.

| Step, in one run | Ends after |
| --- | --- |
| Clone and `pip install`, from a nearby package cache | 1:30 |
| `init` and `up`, with a cold Numba cache | 3:08 |
| The relay, the enrolment and the camera's first result | 3:39 |
| The line is saved, after a first look at the page | 4:21 |
| `devices` shows 98.8% on time behind 96 ms, and `counts` has 24 crossings without a flag | **4:54**, against 10:00 |

The device's own results had 97.5% on time in their last 400 frames. Encoding the camera's video ran beside these steps. A person types and reads more slowly, and a distant package index adds to the first step.

It then ran the procedures of the pages on buses, on-call, groups, counts, enrolment, trust and storage, on SQLite and one machine: two cameras on one board, a dead zone of 45 s, a pause, a model's trial and its end, a board's replacement, a restore, a store from a copy, a rotation and an operator's succession. All reached their stated result. The replay took 47 s, with one call that timed out on the busy cores, and the rotation needed `--force` for the stopped cameras. It did not run etcd, MQTT, the systemd units or a power loss. `make demo` passed its safety conditions in 6:44, with a cold Numba cache, and missed D5, L2 and L3 on those busy cores.

| Stumble | Change |
| --- | --- |
| `dpsplit up` printed nothing on a store that was put back from a copy, until its timeout. | After 15 s it names the waiting server and its log. The on-call page has a row. |
| After a restart of `up`, the camera behind the relay found no edge. Only the relay's docstring said why. | The tutorial says to restart it. |
| The camera's first start was silent for 18 s, and `devices` said `never_seen`. | The tutorial says so. The device still logs nothing while it compiles. |
| With a second camera enrolled, `serve device` said "name one of", but not how. | The error and two pages name `--name`. |
| `enroll request` suggests an `enroll sign` without the bus's hours, and an account keeps its first budget. The warning had been cut. | Restored |
| The example of labels failed, because its cameras were not enrolled. | The page says that they must be. |
| `feed export-sums` wrote no file in the first hour. | The page says when an hour is summed. Its SQL then gave the command's count, but also zeros for unobserved hours, which it now says. |
| A paused camera shows as `idle: offloading_stopped`. | The page says so. |
| Found by reading: the command that compiles in advance used a `python` without dpsplit, a directory that only systemd creates, and missed one kernel. | Corrected |
| Found by reading: the limit of a query was given as 2,000,000 values per camera. It is 5,000,000, and the limit of 49,998 intervals was absent. | Corrected |

### Repeated frames blamed the board

A stream that played again gave `late_frames`, and `status` said that the boards were too slow or the video late.

| Option | Verdict |
| --- | --- |
| A counter or a cause in the header | Whether a frame is repeated depends on its pixels, so no epsilon would cover it. |
| A status cell of its own | It changes the payload's layout, and tells the servers something new about the pixels, for a fault that the board can log. Not built. |
| **Name the cause where it is known** | Chosen. The device logs it for every source, where only a stream did. The alert and `status` list it among the causes, and point to that log. |

The key of the cause is still `board`, and the alert `late_frames`.

### What the cut had lost

The script had pasted 24,000 words into 55 journal files. About 7,600 remain, as sections of those files. The rest repeated the manual or the file itself, or went back into the manual.

A comparison by word triples, sentence by sentence, listed what neither the new manual nor the pasted text had of the two earlier manuals: about 5,000 words of each, nearly all of them rewordings or deleted features. Together with the pasted text, that gave about 70 limits and exceptions that a reader of the manual needs, in about 800 words. Among them:

- `feed backup` omits the hourly sums, which are the only copy after 90 days.
- The record of repeated frames is bounded, and covers masked pixels.
- Recordings of the protected cameras must never be training data.
- The deadline of a Python call omits the wait that a low `fps` adds.
- A rotation does not check operators and monitors.

The numbers of the operators' pages were compared with the source's constants, the configuration's defaults with its models, and the metrics' names with running servers. The measured figures were not measured again.

## Measurements that left the manual

etcd 3.5.16, once, with all members on 14 busy AMD EPYC cores: under `benchmarks/store_sizing.py` (40,000 accounts, 1,143
charges/s for 3 minutes) a member peaked at 305 MB of disk and 391 MB of memory, and a killed or paused leader delayed a charge
by 1.4 to 1.7 s. The sizing advice in `docs/storage.md` rests on this. With 400,000 accounts, `status` took 2 s from a cached summary.

Feed mAP50 of `benchmarks/federated_gain.py` by camera type; `docs/rounds.md` has the command and the totals:

| Model | Fixed | Moving |
| --- | --- | --- |
| Packaged, in fog | 0.19 | 0.45 |
| After the rounds, in fog | 0.55 | 0.57 |
| Then trained centrally, in fog | 0.50 | 0.58 |
| Packaged, by day | 0.60 | 0.64 |
| After the rounds, by day | 0.53 | 0.63 |

Rounds on the PETS video took its feed from 0.706 to 0.714.

Detection limits of the pooled timing audit by case, in bit/s; `docs/audit.md` has the largest:

| Source, camera | Output and training | Idle | Beside 4 busy loops |
| --- | --- | --- | --- |
| Live, fixed | Yes | 0.0099 | |
| Live, moving | No | 0.0099 | 0.0096 |
| File, moving | Yes | 0.0099 | 0.017 |
| File, fixed | No | 0.0099 | |
| API, moving | Yes | 0.0084 | 0.012 |
| API, fixed | No | 0.0087 | |
