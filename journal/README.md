# Journal

Each file records one decision: the problem, the options with their numbers, and what failed. A file describes the code of its day. [The manual](../README.md#documentation) describes today's product, and [the layout](package-layout.md) maps earlier module names to today's.

A **superseded** file describes a mechanism or a figure that no longer exists. Of a **partly superseded** one, the rest still holds. [bugs/](bugs/) has one note per bug, named by its number.

## The full fleet and its limits

| Decision | State |
| --- | --- |
| [Time table 1: the full fleet at commit 2e39289c](time-table-1.md) | A record of its commit |
| [Time table 2: the full fleet with slots, datagram sessions and the compiled worker](time-table-2.md) | A record of its commit |
| [Time table 3: the full fleet with compiled simulated devices](time-table-3.md) | A record of its commit |
| [Time table 4: the full fleet on the sizing page's cores](time-table-4.md) | A record of its commit |
| [Time table 5: the full fleet, and what its hosts allow](time-table-5.md) | A record of its commit |
| [The limits of one deployment: 120,000 and 400,000 cameras](large-runs.md) | Current |
| [The control plane at 400,000 cameras](large-control-plane.md) | Current |
| [Steps towards the full fleet with precomputed devices](fleet-steps.md) | **Superseded** by [time-table-1](time-table-1.md) |
| [Runs on real machines](real-machines.md) | **Superseded** by [time-table-1](time-table-1.md) |
| [Runs of release 0.1.0 on many hosts](scale-runs-0.1.md) | **Superseded** by [time-table-1](time-table-1.md) |
| [Simulation runs of release 0.1.0](simulation-runs-0.1.md) | **Superseded** by [time-table-1](time-table-1.md) |
| [Sizing and timing figures, measured again](sizing-figures.md) | **Partly superseded** by [time-table-4](time-table-4.md) |
| [Rounds under the brief's three failures](three-failures-rounds.md) | Current |

## The camera

| Decision | State |
| --- | --- |
| [Slots in place of ticks](camera-slots.md) | Current |
| [Slots without arrival times](slots-without-arrival-times.md) | Current |
| [Our own RTSP client](rtsp-client.md) | Current |
| [The pixel path: YUV planes in compiled kernels](pixel-path.md) | Current |
| [Eight cameras on two cores](multiple-cameras.md) | Current |
| [A tenth of a core, and keyframes](tenth-of-a-core.md) | Current |
| [The camera of 0.4, measured](camera-of-0.4.md) | Current |
| [Results that said `offloaded` after the deadline](late-labels.md) | Current |
| [Skipped frames: template matching, and a flag that names the board](shifted-candidates.md) | Current |
| [Faults from real networks, hosts and the page](field-faults.md) | Current |
| [Replaying dead zones](replay.md) | Current |
| [Covered and moved cameras](view-states.md) | Current |
| [A device on ARM64](arm64-device.md) | Current |
| [A camera's traffic](camera-traffic.md) | Current |
| [Training on the device without missing a frame](training-on-the-device.md) | Current |
| [One class for a camera's queues, and one for child processes](camera-state-machine.md) | **Partly superseded** by [camera-slots](camera-slots.md) |
| [Separating a device's timing from its pixels](device-timing.md) | **Partly superseded** by [camera-slots](camera-slots.md) |
| [When a live frame is handed to the device](live-frame-timing.md) | **Superseded** by [camera-slots](camera-slots.md) |
| [A full device on a weak board](weak-board.md) | **Superseded** by [pixel-path](pixel-path.md) |
| [CPU per frame on the device](device-cpu.md) | **Superseded** by [pixel-path](pixel-path.md) |

## Sessions and edges

| Decision | State |
| --- | --- |
| [Sessions open with one datagram call](datagram-sessions.md) | Current |
| [One mechanism for leaving an edge, and moves that the edges plan](sessions-and-moves.md) | Current |
| [Finding one of 256 edges, without a storm of handshakes](edge-search.md) | Current |
| [The order in which a worker serves](edge-scheduling.md) | Current |
| [An overloaded worker, and moves without a cause](edge-overload-and-churn.md) | Current |
| [Workers that lose most of their CPU](edge-starved-workers.md) | Current |
| [An edge whose host stalls, and a slow network](edge-stalls.md) | Current |
| [An edge's control process: arrays in place of objects, and fewer calls](edge-control-process.md) | Current |
| [The edges' hard cases, with real processes](edge-cases.md) | Current |
| [What a worker's batch costs](edge-batch-cost.md) | Current |
| [The compiled worker](compiled-worker.md) | Current |
| [Servers that answer but cannot serve](edge-partial-failures.md) | Current |
| [The servers keep their own HTTP code](http-server.md) | Current |
| [The link's CPU time per frame](link-cost.md) | Current |
| [Datagrams or TLS streams for detection](detection-transport.md) | **Partly superseded** by [datagram-sessions](datagram-sessions.md) |
| [Standby sessions, hedging and slow edges](edge-failover.md) | **Partly superseded** by [sessions-and-moves](sessions-and-moves.md) |
| [Why an overloaded edge lost capacity](edge-overload.md) | **Partly superseded** by [edge-overload-and-churn](edge-overload-and-churn.md) |
| [What an edge's frame costs in a fleet](edge-fleet-cost.md) | **Partly superseded** by [edge-batch-cost](edge-batch-cost.md) |
| [Moving devices before they are refused](edge-balancing.md) | **Superseded** by [sessions-and-moves](sessions-and-moves.md) |
| [What an edge worker spends beside its heads](edge-worker-cost.md) | **Superseded** by [compiled-worker](compiled-worker.md) |
| [The feed's CPU in a worker](feed-steps.md) | **Superseded** by [compiled-worker](compiled-worker.md) |
| [The edge's capacity with two heads and a tracker](edge-capacity.md) | **Superseded** by [compiled-worker](compiled-worker.md) |
| [Edge capacity of 0.1 and 0.2](edge-capacity-0.1-and-0.2.md) | **Superseded** by [compiled-worker](compiled-worker.md) |
| [The edge head in int8](edge-head-int8.md) | **Superseded** by [head](head.md) |

## The release and its privacy

| Decision | State |
| --- | --- |
| [The split moves later: a release of cells among decoys](decoy-release.md) | Current |
| [How a level spends its epsilon, and which objects the clip keeps](release-levels.md) | Current |
| [Drawing decoys as indexes](sparse-decoys.md) | Current |
| [The secret warp](secret-warp.md) | Current |
| [Heads at a door](door-leak.md) | Current |
| [A third early split, against a local network of the same cost](early-split.md) | Current |
| [The audit of the decoy release](decoy-audit.md) | Current |
| [Approval](approval.md) | Current |
| [Budgets in epsilon](budget-unit.md) | Current |
| [A canary scan that does not depend on the scale](canary-scan.md) | Current |
| [Identification rates and masks in the privacy report](audit-rates-in-the-report.md) | Current |
| [The noise controller](noise-controller.md) | **Partly superseded** by [release-levels](release-levels.md) |
| [The noise sampler](noise-sampler.md) | **Partly superseded** by [decoy-release](decoy-release.md) |
| [The audit's attacks and its control](audit-attacks.md) | **Partly superseded** by [decoy-audit](decoy-audit.md) |
| [From a face in source pixels to a protected region](camera-geometry.md) | **Superseded** by [decoy-release](decoy-release.md) |
| [Proposed face sizes](face-size-proposals.md) | **Superseded** by [decoy-release](decoy-release.md) |
| [Faint and small plates, and the fixed encoder's limits](faint-plates.md) | **Superseded** by [decoy-release](decoy-release.md) |
| [Still content](still-content.md) | **Superseded** by [decoy-release](decoy-release.md) |
| [The staggered reference and its limits](staggered-reference.md) | **Superseded** by [decoy-release](decoy-release.md) |
| [The moving camera's motion score, and faint plates](motion-score.md) | **Superseded** by [decoy-release](decoy-release.md) |
| [Faces at a camera that drives](moving-face-penalty.md) | **Superseded** by [decoy-release](decoy-release.md) |

## Networks and training

| Decision | State |
| --- | --- |
| [One network with appearance and motion](detector-network.md) | Current |
| [The small network as a pruned copy of the large one](pruned-small-network.md) | Current |
| [Pairs of pasted heads for the small network](pasted-heads.md) | **Partly superseded** by [rounding-noise](rounding-noise.md) |
| [Rounding noise, and the approver's refusal of the small network](rounding-noise.md) | Current |
| [A learned correction of the small network's tracks](temporal-correction.md) | Current |
| [What a reply adds to the device's boxes](fusion.md) | Current |
| [Continuous scenes with a stationary difficulty](synthetic-scenes.md) | Current |
| [One specification, and replies that hold boxes](model-specification.md) | **Partly superseded** by [detector-network](detector-network.md) |
| [Real footage](real-footage.md) | **Partly superseded** by [detector-network](detector-network.md) |
| [A small network for weak boards](small-network.md) | **Partly superseded** by [pruned-small-network](pruned-small-network.md) |
| [The detector's architecture](detector-architecture.md) | **Superseded** by [decoy-release](decoy-release.md) |
| [Training the detector](detector-training.md) | **Superseded** by [detector-network](detector-network.md) |
| [The fixed-camera model](fixed-camera-model.md) | **Superseded** by [detector-network](detector-network.md) |
| [A smaller head for fixed cameras](fixed-camera-head.md) | **Superseded** by [head](head.md) |
| [The moving camera's local network](moving-camera-network.md) | **Superseded** by [detector-network](detector-network.md) |
| [The moving camera's feed](moving-camera-feed.md) | **Superseded** by [decoy-release](decoy-release.md) |

## Rounds

| Decision | State |
| --- | --- |
| [Rounds that train the detector](detector-rounds.md) | Current |
| [Choosing N and z, and bounding the registry](round-planning.md) | Current |
| [What a round costs the servers](round-cost.md) | Current |
| [Bounding an upload's norm](norm-proof.md) | Current |
| [An aggregation helper under another operator](independent-helper.md) | Current |
| [Model deltas](model-deltas.md) | Current |
| [Five years of versions](version-archive.md) | Current |
| [Making the rounds learn](federated-learning.md) | **Superseded** by [detector-rounds](detector-rounds.md) |
| [Rounds that improve the feed](feed-learning.md) | **Superseded** by [detector-rounds](detector-rounds.md) |

## Tracks and counts

| Decision | State |
| --- | --- |
| [The edge's head: a filter among decoys](head.md) | Current |
| [Wrong counts without a flag](counts.md) | Current |
| [Tracks that jump across a line](track-jumps.md) | Current |
| [Tracks, movements and dwell times](objects-from-tracks.md) | Current |
| [Why counts stay in SQLite, with our own replication](count-storage.md) | Current |
| [Partitions of the counts, and what a feed service's time goes to](count-partitions.md) | Current |
| [Counts outlive a disk](counts-outlive-a-disk.md) | Current |
| [Hourly sums in Parquet](hourly-sums.md) | Current |
| [The HTTP API, and the page's totals and map](counts-api.md) | Current |
| [Where labels live, and how a file becomes labels](labels.md) | Current |
| [Giving a bus's counts a place](vehicle-positions.md) | Current |
| [Mosquitto without packet rewriting](stock-mosquitto.md) | Current |
| [Require NTP, and delete the votes on the time](synchronised-clocks.md) | Current |
| [The feed: tracks, counts and view alerts](feed.md) | **Partly superseded** by [counts-outlive-a-disk](counts-outlive-a-disk.md) |
| [Slack for the feed service](feed-service-slack.md) | **Partly superseded** by [count-partitions](count-partitions.md) |
| [Count queries wait longer after the feed's fixes](feed-query-wait-after-fixes.md) | **Partly superseded** by [count-partitions](count-partitions.md) |
| [Waiting people, counts, low rates and knocks](waiting-and-counts.md) | **Superseded** by [head](head.md) |

## Budgets, the store and trust

| Decision | State |
| --- | --- |
| [The accountant and the operator's changes](accountant.md) | Current |
| [Long grants, and calls without a connection](control-plane.md) | Current |
| [The accountant's memory](accountant-memory.md) | Current |
| [One board per key](one-board-per-key.md) | Current |
| [One signed statement in place of six revocation paths](fleet-statement.md) | Current |
| [Who enforces the store's key prefixes](store-access.md) | Current |
| [A store put back from a copy](store-rollback.md) | Current |
| [What a restore must assume](restore.md) | Current |
| [A restart of the store, and of 400,000 cameras](fleet-restart.md) | Current |
| [Restarting etcd without editing its log](unmodified-etcd.md) | Current |
| [Mixed etcd versions, a full database, and an unreadable disk](etcd-upgrades-and-space.md) | Current |
| [Rotating 40,000 credential directories](rotation-speed.md) | Current |
| [Restarting etcd members without trusting their disks](etcd-recovery.md) | **Partly superseded** by [unmodified-etcd](unmodified-etcd.md) |
| [Renewals of a fleet that starts together](accountant-renewals.md) | **Partly superseded** by [datagram-sessions](datagram-sessions.md) |
| [40,000 devices that start together](fleet-start.md) | **Superseded** by [control-plane](control-plane.md) |

## Operation

| Decision | State |
| --- | --- |
| [The share of frames on time](on-time-share.md) | Current |
| [Settings for groups of cameras](groups.md) | Current |
| [The duration of commands](command-times.md) | Current |

## The simulator

| Decision | State |
| --- | --- |
| [The history and its checker](history-checker.md) | Current |
| [Injecting faults without root](fault-injection.md) | Current |
| [The whole state machine in compiled code](compiled-state-machine.md) | Current |
| [A simulated frame's cost, and a stalled host](simulated-frame-cost.md) | Current |
| [The fork server](fork-server.md) | Current |
| [Gradients in a simulated fleet](simulated-training.md) | Current |
| [A fleet that is too large for its machine](simulator-overload.md) | Current |
| [Which devices L3 counts](other-districts-rate.md) | Current |
| [Tests whose results depend on noise](tests-on-noise.md) | Current |
| [Compiled links, on their events' times](compiled-links.md) | **Partly superseded** by [compiled-state-machine](compiled-state-machine.md) |
| [Precomputed devices](precomputed-devices.md) | **Partly superseded** by [compiled-links](compiled-links.md) |

## Code and documents

| Decision | State |
| --- | --- |
| [The layout of the packages](package-layout.md) | Current |
| [Shortening the manual](manual.md) | Current |
| [Making the servers smaller](server-size.md) | Current |
| [The scaffolding of the commands](command-scaffolding.md) | Current |
| [Shrinking the audit, the scenes and the training](shrinking-the-model-tools.md) | Current |
| [Assumptions about dependencies](dependency-assumptions.md) | Current |
| [The first version that does the whole job](first-complete-version.md) | A record of its commit |
| [What the fixes cost on the frame path](cost-of-fixes.md) | A record of its commit |
| [Repeated measurements](repeated-measurements.md) | A record of its commit |

## Reviews and walkthroughs

Each is a record of the commit that it examined. The newest come first.

- [An independent check of the promises of release 0.4](independent-promise-check-0.4.md)
- [Review of the last changes of release 0.4](review-of-0.4.md)
- [Review of the camera's slots](camera-slots-review.md)
- [Independent review of the datagram calls](datagram-sessions-review.md)
- [Review of the slots, the compiled devices, the archive and the broker](review-of-slots-and-simulator.md)
- [Review of the replay, groups and chunked revocations](replay-review.md)
- [Following the operator's procedures of 0.4](operator-walkthrough-0.4.md)
- [An independent check of the promises of release 0.3](independent-promise-check-0.3.md)
- [Following the manual of 0.3](operator-walkthrough-0.3.md)
- [Review of the tests, checks and promises that changed since release 0.3](review-of-changed-tests.md)
- [Review of the missed tick's cell](review-of-missed-tick.md)
- [The known faults of release 0.2, run against it](known-faults-check.md)
- [Review of the decoy release](decoy-release-review.md)
- [Independent reviews of privacy](independent-privacy-review.md)
- [Installing and upgrading from the documents alone](install-and-upgrade-walkthrough.md)
- [The upgrade from 0.3 to 0.4](upgrade-to-0.4.md)
- [Real deployments under faults](deployment-under-faults.md)
- [Review of the norm proof, of L1, L3 and L5, and of partial failures](norm-proof-and-failure-review.md)
- [Review of the feature guarantee](feature-bound-review.md)
- [Four privacy faults, before and after](privacy-faults-reproduced.md)
- [Operator walkthrough of 0.2](operator-walkthrough-0.2.md)
- [An independent check of the promises](independent-promise-check.md)
- [Review of the privacy code](privacy-review.md)
- [Following the documents as an operator](operator-walkthrough.md)
- [Final review: dependencies, faults, caveats and structure](final-review.md)
