# Following the manual of 0.3

The question was whether the documents alone lead to right counts, through an upgrade, and to a deployment on several hosts. A model that had written none of the code followed them before it read any source. The machine was shared, with a load average of 20 to 45 on 32 cores. Each figure is one run.

## Three untried cameras

Each clip was scaled to 640 pixels, looped, and served by `tests/support/rtsp_server.py` to a fresh clone with default settings. The lines were fixed before the first run. The true crossings are model-labelled, from an image that stacks the line's pixels over time. A loop repeats the same objects, so there are only 64 distinct crossings.

| Clip, and its GitHub repository | Line | True | At 0409b51 | At b77ade2 |
| --- | --- | --- | --- | --- |
| A suburban street: `input_video.mp4` in `ahmetozlu/vehicle_counting_tensorflow` | (0.3, 0.62) to (1, 0.62) | 4 x 8 | 32 | 32 |
| A fast highway: `CarsDrivingUnderBridge.mp4` in `MicrocontrollersAndMore/OpenCV_3_Car_Counting_Cpp` | (0.15, 0.5) to (0.95, 0.5) | 5 x 52 | 206 | 257 |
| Two pairs who walk side by side: `pedestrian_survaillance.mp4` in `ahmetozlu/tensorflow_object_counting_api` | (0.5, 1) to (0.5, 0) | 15 x 4 | 44 | 45 |

No run had a wrong class or direction, and none had a flag. Between the runs, the head was refitted for fast traffic, on other cameras according to its author. The pairs remain a quarter too low without a flag. The likely cause, which was not checked, is that two people share one box.

Variants of the suburban clip ran as files, before that refit, with 16 true crossings per line:

| Variant | Counted |
| --- | --- |
| Lines at 62%, 85% and 95% of the height, and at 75% of the width | 15, 17, 17, 17 |
| Padded to 1000 x 352, lines at 62% and 93% of the height | 16, 16 |
| Cropped to 264 x 352, a line at 62% of the height | 16 |
| The same, with a line 15% from the border through which the cars leave | **10**, without a flag |
| A switch to grey after 25 s | 16, without an alert |
| `--feature-epsilon 3000000` | 15 |

The live view of that clip also once showed a false vehicle track over most of the picture.

## The upgrade and several hosts

Two deployments of 8aa761b, on SQLite and on etcd, each had six cameras: one with spend, a mask, a line and a zone, one unused, one exhausted, one with a chosen budget, one `strict` and one revoked. One deployment had a custom model, and the other had stopped offloading. Spend, lines, observed time, occupancy, revocations and switches survived. No camera offloaded before `budget open`, and a revoked operator was refused even before `fleet publish`. Backups of 0.2 were restored on both stores. Release 0.2 had counted no crossing on this camera, so the migration of non-zero crossings was not exercised.

The example configuration ran on seven network namespaces, with a camera and an aggregation helper. Counting continued after the camera's edge was killed. The processes ran without systemd and without a firewall, so neither the units nor the table of ports were tested.

## Faults

| Seen | Change |
| --- | --- |
| The changelog said to copy the `[approval]` table into every configuration, but `create-key` had silently added it to the local one. Every command then failed on the duplicate table. | The command and the changelog say so. |
| `budget plan --fps 30` gave 23,118 hours for five years, and a camera at 24 frames/s was forecast to end two years early. Both assumed a cap for every frame. | They follow the token bucket's 15 caps per second. |
| `budget open` gave a named, revoked camera a budget. | It is refused. |
| `status` asked for the approval of a model that cannot run. | It asks only while a coordinator is healthy. |
| Before the first `fleet publish`, `fleet show` listed no revocation and no switch, although they applied. | It explains that. |
| A pattern in `sequences.toml` depended on letter case, unlike other file names. | It matches in any case. |
| The deployment page did not say which directories a host gets, and its example omitted the feed service's. | It does. |

These were left: an old camera that was planned for one year shows five years after the upgrade, because 0.2 stored only its frame count. Intervals of 12 hours shift by an hour when daylight saving time ends. On six overloaded cores, the demo had no violation but offloaded only 14% in its worst district.

## Inputs that gave the right result

- Days and weeks across clock changes in Berlin, Santiago and Havana.
- CSV, TOML, JSON and YAML files with a byte order mark and CRLF, and a CSV file with other letter case, decimal commas and empty rows.
- A model with permuted weights, a bundle without signatures, and the revocation of a running accountant.
- The loss of the feed service's disk, and of that and the edges' disks followed by a restore: 155 of 155 crossings returned.
- In Chromium: a reused sign-in link, tracks without a sign-in, the editor's errors, the export of one class, a long name and stopped servers.

Not tried as a user were the etcd version and quota cases, wrong server clocks, a full disk, rotation, `train`, and `audit`, which the plain installation refuses for lack of PyTorch.

## A second walkthrough, after the commands were refactored

Another model followed the documents from a fresh clone of 8bd3598, on five cores of a machine with a load average of 30 to 90. It read no source of the package until the counts and the upgrade were done.

### Three more cameras

Each clip was looped with a period of 20 or 60 s, and served over RTSP with a password, at default settings. The lines were fixed before the first run. The true crossings are model-labelled, from stacked line pixels for the vehicles and from frames for the people. There are only 73 distinct crossings. The figures are nine whole minutes at each commit. In the second run, every camera logged that its CPU was too slow for a time.

| Clip, and its GitHub repository | Line | True per minute | At 8bd3598 | At 1100a42 | Flagged |
| --- | --- | --- | --- | --- | --- |
| A motorway from a bridge: the first 60 s of `data/4.mp4` in `dhruvhacks/Vehicle-Counting-System`, scaled to 640 x 360 | (0, 0.75) to (1, 0.75) | 35 forward, 21 backward | 301 of 315, and 185 of 189 | 297 and 190 | 38% and 14% of the time |
| Fast cars from the roadside, hand-held: `traffic.mp4` in `Haoyi1026/Counting-Cars` | (0.5, 1) to (0.5, 0) | 3 forward, 12 backward | 27 of 27, and 113 of 108 | 27 and 116 | Never |
| Six pairs who walk side by side, from eye level: `people.mp4` in `noorainfatima-png/Human-Detection-Tracking-Counting-System` | (0.5, 1) to (0.5, 0) | 36 forward | **174 of 324** | **176** | Never |

- The pairs give about one crossing each. At the line, one person of most pairs is almost wholly hidden, so no change to the counter would find them. The tutorial now warns of this view.
- The motorway's only motorcyclist, who is among the 35, was not counted as a `cyclist` in most loops: the first run had no `cyclist`, and the second had one and a false `pedestrian`, which are among its 297. The `weak_tracks` flag came and went, although every minute showed the same video.
- One roadside car tows a trailer, which is not among the true crossings and may be the excess.
- The first labels of the motorway were 31 and 20, and suggested an overcount. FFmpeg's `transpose=1` had reversed the image's time axis, so the wrong 5 s had been cut off. The times of a `detect` run's crossings showed that mistake, so the corrected labels are not blind.
- `videos/cars.mp4` of `usamefurkan/YOLO-VehicleCounting` was dropped before any run, because it shows the same view as `Traffic2.mp4`.

### The upgrade

A SQLite deployment of 8aa761b had two edges, two running cameras, a mask, lines, a zone, and an unused, a revoked and a specially limited camera. An etcd deployment had a revocation and stopped offloading. Both followed the changelog without a fault. The two crossings that 0.2 had counted survived, and a camera that was left on 0.2 showed as `outdated`. A backup of 0.2 was restored on etcd.

Going back by the changelog failed. Release 0.2's `restore` repeated the later entries of `changes.jsonl`, and stopped at an account of format 3, after it had moved the store's data away. With the change log from before the upgrade, and `data/feed/feed` moved away, both restores worked and the camera offloaded again.

### Faults

The operator's commands ran once each, most of them with `--json` too, and about 90 times with bad input. That included a rotation, a helper, a second feed service, a new operator, `reconcile`, and a restore after the loss of the store's, feed services' and edges' disks, which returned every count.

| Seen | Change |
| --- | --- |
| Enrolment with the profile `strict` printed "a release has at most epsilon 8". The camera then released at 16, under its configured cap of 32. | It states the configured cap, and says that the other profile only sizes the budget. |
| `feed restore` of a full backup claimed to have written a local database, although a service had merged the counts. | It names that service. |
| `counts --csv .` and `calibrate --output .` ended in a traceback. | They refuse a directory, as does `privacy-report`. |

An output in a missing directory is still reported by the name of its temporary file. `make demo` violated nothing, and missed D5 with 97.1% under that load. Not tried were MQTT, systemd, several hosts, `make test`, `simulate`, `audit`, and `train` with `--video` or `--photographs`.
