# Which devices L3 counts

L3 says that a fault in one district leaves the others at 95% of their rate. It was missed in 35 of 50 random schedules, and every miss coincided with another fault in the district that was measured. A partitioned device offloads nothing, whatever the rest of the system does, so the check could not be met.

| Option | Result |
| --- | --- |
| Skip the seconds in which the other district has any fault | Rejected. A fault on 2% of a district would hide a collapse of the other 98%. |
| Leave out a device while it has a fault of its own, and for the 10 s that L1 allows | Chosen. Every other device counts in every second, against the same baseline. |

An own fault is one of the device's process, of its district's edge, or of the edge to which it last sent a release. Faults of accountants, stores and coordinators belong to no district and exempt nobody. Neither do clock skew and a full disk, under which a device must go on offloading.

The same per-frame view repaired the cost of a fault. Windows of whole seconds charged 437 frames to a fault that lost 1, because an overlapping fault lost the rest. A lost frame now counts once: for the device's own fault, else for one in force, else for the latest.

## Random schedules

`replicated.toml` ran at 3 frames/s with 90% precomputed devices, with the servers on one 8-core virtual machine and the devices on another.

| Runs | Safety | L3 | L5 |
| --- | --- | --- | --- |
| 26 schedules, 10 s rounds | No violation | Met in 9 | Met in 25 |
| 8 of the 17 that missed L3, with one round at the end | No violation | Met in 7; 88% in the other | Met in all |

So L3 can be met, and short rounds still defeat it. In the five schedules that were examined, the three lowest values fall 15 to 20 s into the run. All 270 devices then download the first version whole (2 MB) and load it on one host. Even a clock skew "causes" 24% at that time.

These runs, and a few on one machine, found four things.

- **M8 was violated in three schedules.** The aggregation helper now has its own disk. Rolled back just after it stored an answer, it drew new noise for the same sum. Its noise is now a keyed function of that sum, and the three schedules pass. A helper without its store does not start, so a scenario may not wipe it.
- A device that paused itself at an event could receive the injector's SIGSTOP and SIGCONT first, and then stayed stopped. That was the 35 s miss of L5. The injector now waits for the stop.
- L5 joined a lost frame before a kill with one after it. A device's own fault now ends a wait.
- D3 failed once in a repeat: 153 releases had no reply, against an allowance of 150 between hosts. The two kernels' counters differed by 284 datagrams over that pair's runs, and another repeat lost its releases during the same download. The network is the likely cause, and the allowance is unchanged.

## A full disk without privileges

A small file system needs root to mount. An audit hook on `open` would miss SQLite and etcd. A file size limit of zero, set with `prlimit`, fails every write of a process and its children, so `fill_disk` uses that. The error is EFBIG instead of ENOSPC. The history writers lift the limit for their own writes.

## With the decoy release

The misses that we examined had one cause: the simulator's host ran out of CPU. Timeouts and skipped frames rose in all districts together, mostly while every device loaded a model or uploaded an update. At 1 frame/s, a second also holds so few frames that a handful of timeouts costs 5%.

Devices now prepare a model in a low-priority thread, and the approver has a low priority too. L3 is still missed. `replicated.toml` on 8 cores without VNNI, with no safety violation:

| Precomputed devices | Schedules | L3 |
| --- | --- | --- |
| None | 1 | 10% |
| 90% | 3 | 68%, 83%, 83% |
| 95% (chosen) | 2 | 91%, 94% |

## The upload burst

Listing each lost frame beside the calls of its second showed the cause. In three schedules, nearly all losses fell in the one or two seconds in which all 270 devices proved their norms (8 ms each) and uploaded. At 1 frame/s, four training frames take half of the round, and the schedule's random delay was then zero.

Four changes went in together, so their separate gains are unknown: the schedule always keeps a random part, a process proves one norm at a time, trainers use `SCHED_IDLE`, and the approver measures in threads. One run each, on 10 cores of a shared machine:

| Seed | L3 before | L3 after | Aborted rounds, before and after | Slowest version, before and after |
| --- | --- | --- | --- | --- |
| 100 | 88.8% | 89.0% | 0, 0 | 15.2 s, 11.7 s |
| 101 | 91.9% | 92.9% | 0, 0 | 10.1 s, 15.4 s |
| 102 | 96.1% | 96.2% | 0, 3 | 10.8 s, 10.4 s |
| 103 | 101.0% | 98.6% | 2, 2 | 10.2 s, 8.9 s |
| 104 | 98.5% | 97.5% | 0, 1 | 10.2 s, 10.4 s |
| 105 | 97.8% | 100% | 0, 0 | 12.3 s, 9.9 s |

This shows no gain: the window grows only from about 1 s to 2 s. Uploads also leave later on average, which may explain the additional aborts. One executor thread per process was tried first and removed, since uploads then waited to be stored behind every proof; 4 of 5 rounds aborted in both of its runs, on 6 cores.

Seed 114 gives 60% for another reason. Its faults exempt nearly every device, so two timeouts decide the value.

## Who waits for a core

The kernel's `schedstat` of every thread, read four times a second, gave the cause. During uploads, a device's event loop was runnable without a core for up to all of a 250 ms sample. In its stalls above 50 ms, it was running or runnable in 88% of the samples, and waited for a lock, such as the interpreter's, in 11%. So the interpreter lock was the smaller part. A run needs about 7.3 cores during a round, and devices had niceness 5, below etcd, the accountants and the coordinator.

L2 had another cause. The approver took 5 to 6 s, because it warped and preprocessed the same frames for every version. An edge then polled for up to 2 s, and devices spread their downloads over 2 s.

Each row adds to the one above. "Lost" counts the timeouts and skipped frames of devices without a fault of their own, out of about 13,000 frames. Each figure is one run on a 32-core EPYC whose other cores were busy, and that load varied. The seeds are 100 and 101 unless one is named.

| Change | Cores | Lost | L3 | Slowest version | Aborted |
| --- | --- | --- | --- | --- | --- |
| None | 12 | not counted | 95%, 97% | 11.4 s, 13.2 s | 0, 1 |
| None | 6 | 563, 664 | 85%, 73% | 15.3 s, 12.7 s | 3, 1 |
| No polling during the capture | 6 | 559, 1,013 | 59%, 84% | 15.6 s, 13.2 s | 4, 2 |
| The next round's frames are captured ahead | 6 | 1,320, 1,861 | 46%, 14% | 16.1 s, 25.4 s | 0, 0 |
| None | 8 | 194, 324 | 91%, 55% | 15.8 s, 12.8 s | 0, 2 |
| Both of those, cached approver inputs, a faster poll on edges, fewer page faults in proofs | 8 | 179, 161 | 81%, 94% | 6.6 s, 7.3 s | 0, 0 |
| Servers other than edges at niceness 5 or 10 (seed 101) | 8 | 30 | 99.7% | 6.5 s | 0 |
| The parent is rebuilt in a thread, and requested over 1 s (seed 300) | 8 | 118 | 89% | 7.1 s | 0 |
| Devices at niceness 0, those servers at 5, and the timer wheel (seed 300) | 8 | 9 | 98% | 7.4 s | 0 |

- **The priorities gave most of the gain.** They apply up to 50 frames/s per core. Above that, frames alone could starve the servers, and the earlier priorities stay.
- Polling was a wrong guess. A wake-up costs 0.2 ms here, but removing most of them changed nothing measurable.
- Capturing ahead ended the aborts, and spread the uploads over 4 s instead of 2 s. Six cores then saturate, because every round commits and every version is approved and loaded. Six cores are no valid host for this scenario.
- Cached inputs cut one measurement of the approver from 7.2 s to 2.1 s of CPU, with equal results, for 40 MB.
- A proof touched 1,100 fresh pages. Without them it takes 6 to 8 ms instead of 10 to 12 ms.
- With 40 devices in a process, seed 101 lost 113 frames, against 44 with about 10.
- More gradients are late, and so zero: 1,096 of 1,350 in seed 101, against 924 before. With less busy neighbours, seeds 306 and 308 had 17 and 104.
- One paused accountant aborted a round of seed 301: half of the devices waited 3 s for it and missed the close. The charge's timeout is now at most a sixth of the round interval, and that round commits.
- The random part of the schedule stays, since a device's first round has no frames captured ahead. It was not measured alone.

## Seeds that were not tuned on

Seeds 304 to 311 on 8 cores, one run each, had no safety violation. L1, L2 and L5 were met in all. Seeds 304 and 305 ran before the charge's timeout changed.

| Seed | 304 | 305 | 306 | 307 | 308 | 309 | 310 | 311 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| L3 | 97.8% | 100% | 95.2% | 91.4% | 100% | 98.8% | 99.3% | 100.0% |
| Slowest version | 7.4 s | 8.6 s | 5.5 s | none measured | 6.1 s | 5.8 s | 6.2 s | 5.5 s |
| Aborted rounds | 1 | 0 | 0 | 1 | 0 | 1 | 1 | 0 |

In the aborted rounds of seeds 304, 307, 309 and 310, the store had no quorum, 84 devices were cut off, all three edges had faults, and 84 devices were stopped.

**The remaining misses of L3 are frames in flight.** A frame that is captured up to 150 ms before its own edge or process fails is lost to that fault, but is not exempt from L3. If a short fault of another district is in force, a handful of such frames decide the value. Without them, seed 307 gives 100%, as does seed 302 (94.1% on earlier code), and seed 100 gives 97% instead of 93%. They were left in the check for the next 50 runs.

L3's baseline is now at least 99%. Before, a district that lost half of its frames throughout a run met L3.

## Fifty schedules, and frames in flight

Seeds 400 to 449 ran once each at a9029fd, four at a time on 8 cores each. None had a safety violation or a crash, and all met L1 and L5.

| Goal | Met in | The others |
| --- | --- | --- |
| L2 | 45 | A version took 10.4 to 18.9 s, where a round has 10 s. The cause was not examined. |
| L3 | 37 | 0% twice, 43%, and ten from 78% to 94.5% |

A value of 0% came from the check. In seed 415, a district's own edge was slowed at 16.03 s, so its only unexempted frames were those of the 30 ms before, which that edge lost. The check now counts a frame that is captured within 150 ms before the device's own fault for that fault, whatever its outcome.

An independent check of that change, on eight recorded histories, found 45 losses in 233 such frames, and none in the 254 frames of the 150 ms before. The change exempts 0.46% of L3's frames. Of 152 simulated total losses of another district, the old rule catches 129 and the new one 127; in the other two, that district's own edge failed within 130 ms.

Only the histories of seeds 428 to 449 were kept, so the eight earlier misses were not checked again, and no seed was rerun.

| Seed | 435 | 443 | 444 | 447 | 449 |
| --- | --- | --- | --- | --- | --- |
| Old rule | 92.8% | 77.8% | 84.0% | 87.5% | 87.3% |
| New rule | 92.8% | 71.4% | 100% | 99.7% | 100% |

In seeds 435 and 443, at least two of the three edges had faults, and a few frames decide the value. They are not diagnosed further.

Three further seeds ran with the new rule at bbd2570, beside two other deployments, without a safety violation. Seed 450 gave 100%. Seed 451 gave 91.5% with 262 skipped frames, and seed 452 gave 84.7% while two edges had faults.

## The first round, and downloads from a slow server

Sixteen schedules ran at 5247845 on 8 cores each, most of them chosen for earlier misses or for long faults of edges and coordinators. Listing each lost frame and each activation beside the devices' calls gave one cause for L3 and four for L2. Each figure is one run.

| Seed | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| 451 | The first round opened late and had no frames captured ahead, so 254 devices uploaded in one second. | A slow camera also captures its first round's frames ahead. | L3 93.6% | 100%, with at most 114 charges a second |
| 420 | A download in flight waited for its 5 s timeout after the device had failed over. | A download's first failover cancels the call. | L2 10.8 s | 6.1 s |
| 83 | An edge on a slow link counted as outdated only once its download had failed, after 15 s. | It is outdated when it is behind and no poll has succeeded for 30% of a round, or for 6 s. With 10 s rounds, all its devices move at once. | L2 19.2 s | 10.007 s, still a miss; a second edge failed during the move |
| 0 | The edge had the version, but its devices could not download it at 64 kbit/s. | A device leaves an edge whose download takes a fifth of a round. | 68 devices never loaded version 4 | 7.6 s |
| Each coordinator in turn at 1 Mbit/s | A slow coordinator answers polls, so clients stay with it. | Calls with a long timeout are hedged after 1.5 s. | L2 8.6 s | 6.4 s |

The "after" runs also had the shipped ticker ([simulator-overload.md](simulator-overload.md#the-shipped-ticker)) and other rows' changes, so no change was measured alone.

- **L2 did not count a device that never loads a version, in a run with faults.** It [now does](#seed-83-and-devices-that-never-load-a-version). Seed 0 met L2 with 5.9 s although a whole district lacked version 4. Moving a quarter of the devices at a time then gave 15.2 s, and 20.3 s in seed 83, because each step of moves takes seconds.
- The hedge made no difference in seeds 3 and 27 (8.0 s against 8.3 s, and 4.7 s against 4.9 s). Hedged attempts may share the caller's own slow link, so each gets the sum of their timeouts.
- The hedge's "after" run shared its cores with a test suite, and missed F1 with 537 of 553 frames. That miss was not diagnosed.
- The misses of seeds 435, 443 and 452 did not recur on the unchanged code, which gave 99.9%, 99.3% and 99.9%. That code met L3 in 15 of the 16 schedules. The rule for frames in flight and the load on the machine's other cores may therefore explain much of the earlier 37 of 50.

## Fifty new schedules

With those changes, seeds 500 to 549 ran once each, two at a time on 8 cores each, while the machine's other cores had other work. None was used for debugging. No run had a safety violation or a crash, and every run met every goal that it measured.

| Goal | Met in | Worst values |
| --- | --- | --- |
| L2 | 50 | 9.4 s, 8.9 s, 8.2 s. Seed 530 had no version whose propagation was measured. |
| L3 | 50 | 97.0%, 99.3%, 99.6% |

A separate pass over the histories looked for the devices that L2 omits. Every device without a fault of its own loaded every version that was committed in the first 40 s, or a later one, within 10 s.

## Seed 83, and devices that never load a version

L2 now counts every device: from the commit, or from 10 s after its own fault, until it holds that version or a later one, or the run ends. One overloaded demo, whose first version was approved only after the run, went from "met, 0 s" to 58 s.

In seed 83, edge 0 gets a slow link at 30 s and cannot fetch version 3. Its 118 devices are asked to move at about 36.5 s, just as edge 1's worker is paused. Listing the last devices' calls gave three delays.

| Delay | Change |
| --- | --- |
| A device whose new edge failed went back to its outdated home edge, and had to be moved again: 2.5 s. | An edge that asked for a move is the last candidate for a standby or a failover. |
| It then waited up to 2 s before the download. | The wait is a tenth of a round instead of a fifth. Rounds of 10 minutes keep 60 s. |
| On busy cores, the district's calls for the list of edges timed out, and a device without a list stayed for another 3 s. | Without a list, it tries the configured edges. |

Every run had 7 cores of a machine with a load average of 25 to 67, where the scenario needs 8. The slow link starts 40 ms after round 2 closes, so that round often aborts, and the version in question does not exist. Such runs meet L2 and say nothing.

| Code | Propagation of that version | Runs without it |
| --- | --- | --- |
| Before | 10.9, 11.7, 11.6 s | 0 |
| Before, with the approver at niceness 5 or 0 instead of 12 | 7.7, 11.6 s | 2 |
| The first two changes | 8.9, 8.7, 6.4 s | 1 |
| The first two changes, with the approver at niceness 5 | 12.9, 13.5 s | 1 |
| All three changes | 6.3 s | 4 |

The first two changes were not measured apart, and the versions were not run alternately. The third came from the runs with 12.9 and 13.5 s. It addresses the first of them; in the second, edge 2 had no spare capacity while edge 1 was paused, so no device could move. **That miss can recur.** Downloading from another edge without moving would remove it, and is untried.

**The approver starves on saturated cores.** Three demos each on 2 busy cores gave L2 26.7, 27.7 and 47.6 s at niceness 12, against 18.3, 17.5 and 28.6 s at 5, and 14.0, 16.3 and 22.3 s at 0; the limit is 35 s. It stays at 12, because at 5 three of five random schedules missed L3, and load could not be ruled out or confirmed as the cause.

## The demo's miss of F1

Six demos on 2 busy cores each all missed F1, with 96.9 to 99.9%. The lost releases of three were listed beside their transmissions.

- **The check was wrong.** It expected every release with a successful reply. In two runs, all 11 lost ones were hedges that the standby had served and the owning edge had refused as late. A standby counts nothing, by design, and F1 is a promise about the owning edge. The check now takes only that edge's replies, and nine later demos gave 100%.
- **One loss was real.** In the third run, the feed service answered no query for 7.8 s. An edge's `report_liveness` timed out, so it dropped the watched frames of that call and stopped forwarding until the next answer. That run keeps its miss, with 97.4%. Counts take another path, and F2 held.
