# A fleet that is too large for its machine

## Problem

2,500 device processes at 5 frames/s on a quiet 32-core machine offloaded 0.2% of their frames and committed no version.
No safety condition was violated, but the run tested almost nothing. The devices used 30.6 cores.

A process that runs for a few milliseconds five times a second finds every cache and TLB cold. Per offloaded frame:

| Part | Microseconds |
| --- | --- |
| Encoder and local head | 1,040 |
| Fusion and box decoding | 670 |
| Projection, noise and quantiser | 490 |
| Event loop, timers, datagrams and the rest of the device | about 900 |
| Camera, recorder and canary scan | about 300 |

That is 3.4 ms, and 12,500 frames/s on 32 cores leave about 1.9 ms after servers and training. By library: the
interpreter 38%, ONNX Runtime 26%, the kernel 11%, libc 9%, NumPy 8%. No change to the simulator closes that gap.

The result was 0.2%, and not the 55% that the CPU could serve, because the scheduler shares the shortage evenly: every
frame does its expensive work, waits for a core several times, and misses its deadline.

## Options

420 device processes at 5 frames/s on five cores of a busy machine, so about three times their capacity. One run each.

| A frame is skipped | Frames captured per second | Of those, offloaded | Round |
| --- | --- | --- | --- |
| At random, to hold the mean timer delay at 8 ms | 710 to 1,030 | 31 to 61% | committed |
| The same at 4.5 ms | 470 to 820 | 90 to 96% after the first 5 s | committed |
| The same at 3 ms | 310 to 710 | over 99% after the first 5 s | committed |

The target is an eighteenth of the time that the deadline leaves after the round trip: 3.9 ms in this scenario.

A mean of 4 ms is also normal for a busy process of many devices that misses no deadline, so the mean alone must not
start the shedding. Controlling the tail instead (10% of the captures later than 17 ms) was too lax: with 1,200 devices
on 20 busy cores, only half of the captured frames were offloaded. So the tail starts the shedding, and the mean
regulates it. A process's own handshakes and model loads also delay its timers, so the level can rise only while
the cores are at least 85% busy. (The run that prompted this guard skipped 90% of its frames on under half of five
cores. The guess that the controller had latched was wrong: another job was using those cores.)

A fixed threshold on each frame's own delay was not built, because it would also skip frames
after a single short stall on an idle machine.

On the quiet 32-core machine, the 2,500 processes then offloaded 28% in place of 0.2%, committed five versions in place
of none, and had 2.5% of their results late in place of 31%. Only about 60% of the captured frames were offloaded, so
the regulation is still loose during rounds. Fifty devices per process raised the figure only to 45%: the guess that
sharing an interpreter would remove most of the cost was wrong. One likely reason is that a device that skips frames
sends heartbeats instead, so a skip does not save a whole frame's cost.

Skipping changes no figure in the fleet's favour but one. A skipped frame counts as eligible and not offloaded, but it
has no result, so it is not late. The count of late results therefore means little in a run that skipped many frames.

## Does a cheaper device help a saturated host?

Not measurably. With devices 16% cheaper than at 71ce328, the three-failures scenario on 32 cores offloaded 12%, against 28% on an
earlier day. We suspected a regression, and ran 71ce328 right afterwards: 16%, with 3.4% late results against 11%. Then 35 s of the
scenario without faults, alternately on another machine:

| | 71ce328 | After |
| --- | --- | --- |
| Eligible frames offloaded | 37%, 45%, 17% | 47%, 20%, 34% |
| Seconds for which the cores waited for the hypervisor | 16, 9, 324 | 21, 370, 42 |
| Captured frames, thousands | 197, 222, 150 | 255, 179, 261 |
| Timeouts, thousands | 18, 16, 53 | 29, 71, 75 |

The hypervisor explains most of the spread. The newer code captures more frames, and more of them time out. The skipping rule watches only
the devices' timers, so it may leave the edges too little CPU; we did not test that.

On 2 cores it does help. Side by side, the worst district of 240 processes at 1 frame/s offloaded 38%, 36% and 40% at 71ce328, and 59%, 66% and
64% after. The 91.5% measured earlier used another skipping rule on another day, and neither commit repeated it.

## When skipping cannot help

Rounds and other programs also saturate the cores, and skipped frames then lowered every district's rate without freeing much CPU. Frames are now skipped only while the devices' frame threads use at least 30% of the saturated cores.

A full device takes 15 to 35 ms per frame with the new network, training included. 240 full devices at 1 frame/s offloaded 2% on 2 cores without VNNI, and 88% on 10. Most example scenarios therefore use precomputed devices, and the demo has one full device per two cores.

## Accuracy follows the offloaded share

Eight full devices ran at 15 frames/s by day, once on each row.

| Cores | Offloaded | Reply mAP50 | Tracks mAP50 | Tracks' cyclist recall |
| --- | --- | --- | --- | --- |
| 6 | 100% | 0.87 | 0.94 | 0.96 |
| 2 | 56% | 0.65 | 0.91 | 0.92 |

240 full devices at 1 frame/s offloaded 1% on 2 cores and committed no round. Their pixel work alone, at 7 ms per frame, needs 1.7 cores.

## The demo on 2 cores

The demo's rounds fill both cores for most of each interval. Its frames waited behind them, and the shedder then skipped up to 70% of the frames. That saved almost nothing: the device processes took 0.57 cores at 79 frames/s and 0.6 at 260, since the shedder counted heartbeats and procedure calls as frames' CPU time. It now counts only captures, against a threshold of 20% of the cores in place of 30%.

The machine's load was 25 to 90, and the rows after the second also have cheaper rounds, so small differences mean nothing.

| Code | Worst district, one figure per run |
| --- | --- |
| da61cc2 | 94%, 69%, 50% |
| Dense processes and the timer wheel | 84% |
| The same with cheaper rounds | 60% |
| Only captures count for the shedder, and devices have the servers' priority | 52%: the edges' median latency rose from 2 to 14 ms |
| Only captures count, with the old priorities and sparse processes | 92%, 81% |
| The control plane also yields to devices and edges (chosen) | 99.3%, 97.5%, 98.9%, and every other goal met |

The control plane already yielded on hosts with at most 50 frames/s per core. A precomputed frame now counts as a fifth of a frame, which brings the demo under that limit.

240 full devices at 1 frame/s offloaded 2.5% before these changes and 4.6% after, and committed no round. Their pixel work still exceeds 2 cores.

## The shipped ticker

A simulated camera had its own schedule: it encoded a frame after its tick, and skipped it if the process was 150 ms late. Full and precomputed devices now use the shipped `Ticker`, with the shipped lead of 40 ms. Pixel work that ends within the lead no longer counts against the deadline, but a process that is over 40 ms late loses the frame. The old and new code ran alternately for 20 s at 15 frames/s; the demos ran side by side, once.

| | Before | After |
| --- | --- | --- |
| CPU per frame, 6 full devices | 8.3, 8.7, 9.2 ms | 8.1, 9.3, 8.8 ms |
| CPU per frame, 150 precomputed devices | 0.42, 0.48, 0.50 ms | 0.41, 0.47, 0.39 ms |
| Offloaded, 24 full devices on 2 cores | 43%, 36%, 34% | 43%, 37%, 45% |
| Their slowest result | 386, 334, 381 ms | 426, 641, 521 ms |
| The demo on 2 cores: worst district outside faults | 99.8% | 99.4% |
| Its offloaded, skipped and late frames | 27,127, 48, 219 | 27,129, 160, 113 |

The overload backoff now admits a frame by its tick's time. P5 bounds the backoff by that time, and the decision precedes it.

Two closer designs were rejected after reading the checker, and were not built.

- **A free-running source with `Pacing`.** A late frame takes the next tick, and the empty tick releases decoys. The checker joins captures, releases and results by one frame index, and B2 reads that index as time, so it would need a separate tick index.
- **Requests 200 ms before the tick, as for a live stream.** The link spends budget at the request. A device that is killed just after a renewal would also forfeit its pending ticks, which B6's bound omits because it counts captures. By the same reasoning, a real camera can exceed that bound by its pending ticks.

## Lag and priorities

A precomputed process serves at most 6,000 frames/s, in batches every 4 to 12 ms. It has one socket, which gets no "port unreachable" error, so its devices notice a killed edge by its silence. A call takes two round trips if it is a device's first datagram to that server, and three on a new TLS connection.

A precomputed device handles each slot, reply and timer at that event's own time, and takes a reply's arrival from the kernel. Its datagram leaves with the next batch, and the reply waits for the rest of the round trip. The servers' time always counts in full.

The process's own lag does not count towards a call's timeout. Above 45 to 90 ms, by the round trip and the process's frame rate, the frame is skipped.

Up to 50 frames/s of full devices per core, devices and edges have a higher priority than the other servers; above that, all servers outrank the devices. From 2,000 precomputed frames/s per core, edges outrank the devices. A process of 1,000 precomputed frames/s or more outranks a host's full devices, if those have more processes.
