# Runs on real machines

The question: do the promises hold when disks really lose unsynced writes and packets really cross a network, and does
the reference fleet (40,000 devices, 15 frames/s, 24 edges) run? Current figures and the hardware are in
[docs/scale.md](../docs/scale.md). Every figure here is from one run. The limits were 8 cores per machine, 2,048 cores in
all, and about 650 core-hours.

## Power loss and partitions

Seven machines, 440 device processes, rounds every 15 s. Power was cut on each store machine in turn (each also ran an
accountant, and a coordinator or the aggregation helper), on half of the devices, and on all three store machines at
once. Two partitions followed. It passed at the first attempt: no violation, 11 versions, and two rounds aborted with 55
and 194 uploads. The simulator does not know of a real partition, so its 90.5% "outside faults" includes the 15 s in
which half of the devices were cut off.

## What a simulated device costs

The guess was 1.2 to 2 ms per frame with many devices per process. It was wrong.

| Devices | Per process | Frames/s per device | Offered frames/s per core | ms per frame | Outcome |
| --- | --- | --- | --- | --- | --- |
| 480 | 15 | 15 | 450 | 2.3 | Saturated: 21% offloaded |
| 320 | 20 | 15 | 300 | 2.4 | 95.9%; the first 10 s, with 2.0 ms, lost nothing |
| 4,740 | 22 | 15 | 330 | 2.7 | 17% of frames skipped |
| 4,740 | 30 | 7 | 210 | 3.1 | 0.9% skipped; machines between 3.9 and 6.7 busy cores of 8 |
| 40,000 | 200 | 1 | 185 | 3.6 | 4.6% skipped; a frame also pays for heartbeats |
| 2,500 | 1 | 5 | 112 | 4.1 | 0.3% skipped, with 1,500 to 2,100 trainings per 30 s |

A profile of one process had a third of its samples in ONNX Runtime and no other line of ours above 5%, so there was no
single thing to fix. 600,000 frames/s need 1,600 to 1,900 cores at full load, and about 3,500 at the 170 frames/s per core
at which the slow machines keep up.

## What an edge machine serves

The largest district alone, on an 8-core machine with 8 workers:

| Offered frames/s | Answered on time | Busy cores |
| --- | --- | --- |
| 33,200 | 32,600 | 6.5, of which 0.55 is the tunnel |
| 71,100, of which the devices captured 59,300 | 38,300 | 7.3, of which 0.75 is the tunnel; 0.7 more was taken by the hypervisor |

The edge degraded as designed: 774,000 explicit refusals, no datagram dropped by its sockets. But the three largest
districts (71,000, 50,000 and 41,000 frames/s) do not fit such a machine.

So the scenario as written was certain to miss for two reasons, at a cost of about 570 core-hours. The alternatives were fewer
devices at 15 frames/s, or all 40,000 at 5 frames/s. The second keeps enrolment, grants, sessions, the round and the failover at full
size, and the per-frame load is the part that extrapolates most safely. It was chosen. A step with 40,000 devices at 1
frame/s took the place of a step with six districts.

## A killed edge is noticed late

The three-failures scenario on 23 machines had no violation, but 95% of the 1,710 devices were offloading again only after 7.8 s.
Only 108 were within 2.5 s. On loopback, a datagram to a closed port fails at once. Between machines Linux limits the
rate of those ICMP errors, which explains why the sampled devices first tried another edge after 2.6 to 2.9 s: that is the
heartbeat timeout. An unanswered heartbeat is now repeated after 0.25 s and not 0.5 s, which makes the timeout 1.5 to 2 s.

The other 5 s were spent in the two surviving edges' control processes, which took 855 TLS handshakes each while the same devices
were still downloading a new version from them. That part is not fixed, and this scenario was not run again across machines.

## Renewals after a joint start

The first run with 40,000 devices at 5 frames/s began at 96 to 99% offloaded, fell to 37% at 135 s, and was at 58% when I
stopped it at 185 s. The local results were `budget_unavailable`.

- Blocks doubled from 10 s, so every device renewed after spending 10, 20, 40 and 80 s of frames at the cap, all at about
  the same times, and mostly on a new TLS connection.
- The accountants had 2-core machines, since an accountant is one process. Under 2 million dropped connection attempts each, the
  machine's own network path took 0.8 cores and the accountant got 0.5. Together they committed about 400 charges per second.
- A waiting device tried about every 2 s, and 2.4% of attempts were answered. The store was idle.

The step at 1 frame/s had not shown this: 67 frames of 5.2 million lacked budget. I had seen the risk in the code before
the run, and trusted that step.

Two things changed for the second run, so neither gain is known by itself. The accountants moved to 8-core machines. And a
reservation now takes all that the crash-loop bound allows, the spend plus 20 s: renewals fall after 10, 30, 70 and 140 s, and a
restart forfeits at most 80 s, up from 70 s, within the promised 90 s.

In the second run 693 frames lacked budget, all in the first minute, and the fleet was online after about 45 s instead of
about 110 s. To pay for that run, the devices ran on 149 machines instead of 194, with 34 per process instead of 26.

Not built: a longer backoff, which conflicts with recovery within 10 s; and TLS session resumption or long-lived connections, which
would remove most of a renewal's cost. The overload is still possible with starved accountants.

## Why the worst district had 78.5%

I sized edges at no more than 3,000 frames/s per core, from the 4,100 that one 8-core machine had served. That does not carry over to
3 or 4 cores. With one worker per core, the tunnel (0.3 cores), the control process and the hypervisor (up to 0.2) compete with
the workers, and workers at low load spend most of their time on the fixed cost of a batch: 8 workers used 3 cores for 4,800
frames/s. Machines with the same load also differed: two 3-core edges at about 5,000 frames/s used 0.7 and 2.5 cores. Nearly all lost frames were
deadline refusals and timeouts. These causes are inferred from samples of CPU use. One worker fewer than cores, or one
more core, was not tried, because the budget was spent.

The failover's 2.7 s, with 73 devices per surviving edge, includes the shorter heartbeat timeout.

## The simulator with hundreds of hosts

Each host read all 40,000 accounts at the end and downloaded every other host's memory samples; both were changed before they
were measured. `--placement` now takes lists, so that small edges can share a machine.

## A mean district at the full rate, and the three failures again

After the work on the edge, the device and the accountant, 45 core-hours remained, against about 570 for the full fleet. 22 of
them ran two scenarios on 23 machines at commit a426f61.

- One mean district at 15 frames/s offloaded 99.85%, at 3,100 frames/s per edge core. The step with six districts was not run.
- In the three-failures scenario the failover fell from 7.8 to 5.2 s, and late results from 14 to 10 in 10,000. The devices had 128 cores,
  up from 112. One figure got worse: 7,385 frames were not offloaded during the accountant's outage, against 1. None lacked budget.
  We suspect the downloads and trainings after the version at 67 s, and did not verify that.

Models were about 85% of the bytes that those devices received, although a round changes only 32 kB of 620. [model-deltas.md](model-deltas.md)
corrects those sizes, and sends the difference alone.
