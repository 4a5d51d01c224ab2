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

