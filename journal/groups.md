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

## The comparison

`groups compare` leaves out the minute of the setting, so its rates are `-` until the first full minute has begun. *Others* are the group's cameras without a version, or the fleet's if it has none.
