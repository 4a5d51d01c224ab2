# Settings for groups of cameras

## The problem

A transit operator's trial found that nothing could be set for some cameras. Moving a depot meant editing its boards, a pause stopped the whole fleet, and a model went to everyone or to nobody.

## Where the settings travel

| Option | Why not, or its cost |
| --- | --- |
| A field of each account, returned with the grant | A steady camera renews every 5 minutes. The write races with the accountants', and takes 13,000 transactions for 400,000 cameras. |
| Rules in the statement, and labels that each edge reads from a feed service | A pause would depend on unsigned data of two other roles, which a restore can roll back separately. Each edge would decode labels and need a copy for outages. |
| Rules and labels on each camera | Every change would make 400,000 cameras fetch a statement over TLS, and each would see every group's labels. |
| **A resolved table in the fleet statement, for servers only** | It is 11 bytes per grouped camera, and the operator's change log gets a copy with every statement. Signatures, relaying, the copy on each disk, restores and the report of a missed statement already existed. |

Only the last was built. A camera needed no new message: an edge already answers `STOPPED`, announces a version and asks guests to return home, and each of those became a property of the session. The accountant adds what a new run needs before its first reply: no grant while paused, the group's version as its minimum, and the home edge.

Keys are 64-bit hashes, because compressed random names take 19 bytes each. At 48 bits, one fleet of 400,000 in 3,500 would have a collision.

The limit for a change is one round trip from the operator to each edge, and one reply to the camera. What remains above that is Python's start (about 2 s), decoding the labels, and the pacing that protects edges: a fifth of the target's capacity per 2.5 s for moves, and a random delay of up to 20 s for downloads.

## Versions only rise

A camera refuses a lower version and a lower serial number, which is what keeps withdrawn weights away. Both stay so.

| Option for a rollback | Why not |
| --- | --- |
| Let the group's cameras return to the lower number | It breaks M5, and gives a hostile edge the same power. |
| Give the trial the serving approval's serial number, so that a rollback needs no key | A hostile server could then serve the rejected weights again, also to cameras that have left them. |
| Commit the serving weights again as soon as the trial starts, so that a removal is instant | Each widening would take two commits and abort a round, and rounds would lose the weights on trial. |
| **Commit the serving weights again at the removal** | It needs the key, and aborts one round. |

A version's cameras are fixed when it is set. If they followed the labels, a camera that left a trial would be assigned a lower version, and one that joined an old group could not follow it.

`approve --watch` was a hazard that the first design missed: it would have given the version on trial to everyone. It now waits while a group's version is above the serving one. The key's state also names the group's model before its commit, since the watch could otherwise sign it in the second before the statement exists.

## What failed

- **The first rollback called `models rollback`,** which measures the model. On two saturated cores that measurement took over two minutes, and it could have refused the rollback. It also made unattended weights the reference. The serving weights are now signed again after a check of their approval and of the withdrawals.
- **A fork of the statement lost a pause** when one branch's numbers had jumped at a restore, because any `set_group` looked like a legitimate successor. A statement now names the table that its own replaced.
- **A run that started during a pause** has no grant, and polled for one every 30 s. It now asks when its edge stops refusing.
- **`groups compare` showed no observed time in a simulation.** That was no defect: the simulated servers' clocks start at 0. With that clock, the same query gave 90 crossings per line and hour against 99 before.

## Measured

`python -m benchmarks.group_changes` runs the commands against 1,500 simulated cameras and two edges, all on two cores that other work shared, at a load average of 35 to 150 on 32 cores. Times are seconds from the command's start until the feed showed the change on every affected camera.

| Run | Frames/s | Move 1,000 | Version to 1% | Pause 1,000 | Resume | Rollback | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 5 | Not recorded | Measured for over 2 minutes | - | - | - | None |
| 2 | 2 | 4.7 | 54 | 8.9 | 4.4 | 35 | F2 once |
| 3 | 2 | 485 after 120 s | 61 | 9.7 | 4.5 | - | F2 twice |
| 4 | 2 | 637 after 120 s | 65 | 16.5 | 9.3 | 45 | None |
| 5 | 2 | 95% after 27 s, later 532 | 65 | 9.2 | 5.9 | 32 | None |
| 6 | 1 | 95% after 68 s, later 793 | - | - | - | - | None |
| 7 | 1 | 8.8 | 46 | 10.2 | 5.7 | 27 | None |

- A dash means that the simulation ended first.
- Of a version's time, 25 to 38 s were its measurement. Up to 20 s of the rest, and of a rollback, are the delay that spreads downloads.
- The violations were a defect of the replay, which dated crossings up to 1.1 s late at low frame rates. It was fixed before run 4.
- In runs 3 and 4, the starved target reported an excess, and was then unstable for two minutes. That delay keeps guests from moving back and forth, which one reassignment cannot do, so from run 5 it does not apply to one.
- In runs 5 and 6, the edges then shed hundreds of cameras to each other after stalls. A home is a preference, so a group does not prevent that. Run 7 had the edges' fix for that, and a less busy machine: 274 of its 345,000 frames timed out.
- No round committed in these runs, so a group's version beside committing rounds has only unit tests.

`python -m benchmarks.label_cost`, 400,000 cameras with six labels each, once, on the same cores, without edges:

| Step | Cost |
| --- | --- |
| Pause one route | 5.4 s |
| A home edge for all | 8.5 s, and a table of 4.4 MB |
| A version on 1% | 10.8 s |
| `compare`, without stored counts; `list` | 9.1 s; 3.6 s |
| Change one camera's label, without and with groups | 0.9 s; 4.2 s |
| A server's lookup of one camera | 6.4 µs, beside 560 µs for an accountant's opening of a run |

About 3 s of each command decode the labels. Sending a table of that size to 160 edges was not measured.

The procedure of `docs/buses.md` was also run with two RTSP cameras on one board. After a kill and a new boot ID they offloaded within 12 s, and a copy of their files beside them was refused. Their counts were not checked, because the mock cameras replayed the same clip, which a device does not release twice.

## Details that left the manual

These describe commit 9908dcd4.

### Groups (groups.md)

`--label` can be repeated: the values of one key are alternatives, and every key is required. A label that no camera has is an error. `remove` takes exactly the labels of `set`. `dpsplit devices` shows each camera's present edge, state and version.

### Settings (groups.md)

| Setting | Effect | Where groups overlap | After `labels import` or an enrolment |
| --- | --- | --- | --- |
| `--edge NAME` | The edge replaces the board's own `--edge` as its home. The cameras start there, and running ones move while it has spare capacity. | The one that was set last applies. | It follows the labels. |
| `--pause` | The cameras release nothing, and give local results with the reason `offloading_stopped`. Their time is missing in the counts. They get no further grant, are invited to no further round, and raise no `silent` alert while they run. Alerts about their frames end within a minute. | A camera is paused while any of its groups is. | It follows the labels. The command says how many cameras have resumed. |

A home is a preference, so its cameras still leave an edge that is dead or overloaded. Remove the setting before you remove its edge. A camera learns of a pause from its edge, and then discards its queue. If the pause starts and ends while the camera has no link, that time is counted.

### Try a version (groups.md)

- Compare its cameras with the others, after enough traffic has passed. The rates are `-` until the first full minute has begun.

The table has each class's tracks and crossings per observed hour of one camera or line, and the share of flagged time. Cameras see different streets, so compare each row's change from *before*, which is an equally long time before the setting, and at least an hour. The minute of the setting is left out. *Others* are the group's cameras without a version, or the fleet's if it has none.

- End the trial in one of two ways. If step 1 had `--label`, give `groups remove` the same. `dpsplit groups list` shows the labels and the version `N`.

### Versions (groups.md)

A camera never loads a lower version or serial number than it holds, so weights that must follow later ones are committed again. Each commit aborts an open round.

| Case | What happens |
| --- | --- |
| `remove`, while the group's version is above the serving one | The serving weights get a new number and serial number. This needs the key, and measures nothing. Other cameras download only that number. |
| `models approve --withdraw-earlier` | It also ends the groups' versions, whose cameras follow the serving one. If that is lower, they give local results until `groups remove --version`. No group can get withdrawn weights. |

### Storage and limits (groups.md)

The command resolves the labels into a table, and signs it into the fleet statement. Each edge and accountant keeps that table, and looks a camera up once per session or grant. So the settings outlast an outage of the control plane, and a camera learns only its own.

| Subject | Rule |
| --- | --- |
| Restore | It repeats later settings, and a group's version with its weights. A removal that was never confirmed is left out. If the statement has forked, the pauses of all branches apply. Without the change log, the servers' statement still holds, but import the labels again before the next change. |
| An interrupted command | Repeat it. `groups list` exits 1 if an interrupted `labels import` has left the table outdated. |
| Limits | 255 settings, of which 16 are versions, and about 470,000 cameras with any setting |

### Times (groups.md)

With 400,000 labelled cameras, a command takes 4 to 11 s, and a server's lookup 6 µs (`python -m benchmarks.label_cost`, one run on two cores of a loaded machine).

These times run from the command's start until `dpsplit devices` shows the change on every affected camera. They are the range of five runs of `python -m benchmarks.group_changes --output-dir groups --fps 2` or `--fps 1`, with 1,500 cameras and all servers on those two cores.

| Change | Seconds |
| --- | --- |
| Pause 1,000 cameras; resume them | 9 to 17; 4 to 9 |
| Move 1,000 cameras | 5 and 9 in two runs. In the others, both edges lacked CPU time, and shed part of them. |
| A version to 1% | 46 to 65, of which half measure the model |
| Its rollback | 27 to 45 |
