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

Not tried: collecting the training frames before the round opens, which would let uploads use the whole round.
