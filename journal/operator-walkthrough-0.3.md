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
