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

A script compared the old pages with the new ones by word triples, and appended each passage that was not covered to the file of its decision, under "Details that left the manual". Another listed every name in code spans of 2e39289c's manual that the new one lacks. What remains on that list is the names of deleted features, moved source files, and the options and inputs of measurements that moved. A third checked each documented `dpsplit` command and option against the parser. `tests/test_documentation.py` keeps the links, and the known issues' numbers, in step.

### The tutorial's round trip

`tc netem` needs root and a kernel module, which the test machine lacked. A second machine would have doubled the steps. `benchmarks/delayed_link.py` reuses the latency benchmark's relay, and the tutorial's test runs it.

One scripted run from a fresh clone, on two cores of a machine with a load average of 100, with PETS over RTSP and an imported line:

| Step | Seconds |
| --- | --- |
| Clone and `pip install`, from a nearby package cache | 67 |
| `init` and `up`, with a cold Numba cache | 78 |
| From the relay's start to the first offloaded result | 19 |
| Waiting, `devices` and `counts` | 33 |

99.7% and, 30 s later, 99.2% of the frames were on time, behind 94 ms. A file as the source had 100%. No newcomer has been timed.

The same footage as a file after the stream gave `repeated_frame`, as documented, but also the alert `late_frames` with the cause `board`: an edge cannot tell a repeated frame from a missed slot. The on-call page now names that cause.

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
