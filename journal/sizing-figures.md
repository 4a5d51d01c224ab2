# Sizing and timing figures, measured again

## Problem

The manual stated several figures without a method, and no script could repeat them. Each now has one under `benchmarks/`.
All runs used a shared AMD EPYC machine, with other work on its other cores and on its disk.

| Figure | Stated | Measured | Script |
| --- | --- | --- | --- |
| The feed's share of the control process | At most half | Up to 51.6% | `feed_cost.py` |
| Devices above which its interval grows | About 3,000 | About 2,200 | |
| Wait in the jitter buffer | 40 to 60 ms | Medians of 49 to 58 ms at 640 x 360, and 38 to 57 at 1920 x 1080; single frames from 19 to 60 | `live_source_timing.py` |
| Longest wait | 250 ms | 248 ms | |
| Hidden delay | Up to 40 ms | 45 to 55 ms at 640 x 360; 30, 35, 45, 45 and 50 at 1920 x 1080 | |
| Reconnection after a stall | After 5 s | A new connection after 6.5 s, and frames after 7.9 s | |
| Reconnection for lag | At 2 s | Never for 1.5 s, always for 2.5 s, in six trials each | |
| An etcd member's disk | 500 MB and three backups, so 560 MB | 341, 342 and 341 MB | `store_sizing.py` |
| Its memory | 1 GB | 360, 386 and 384 MB | |
| Delay of a commit in a leader change | Up to 2 s | 1.14 to 1.56 s in 47 trials, and 2.27 s in one | |
| Multiply-accumulates on the device | 9.9 million | 9,818,880 | `operation_counts.py` |
| On the edge | 7.7 million | 7,729,152 | |
| The edge's state per device | 3 KiB | 3,168 bytes | |

## The feed

The nine saturated measurements delivered 1,980 to 2,400 frames a second, which gives the threshold. The share passes one half
because the task sleeps for as long as it took to build a message, which leaves out the TLS writes and the decoding of the
workers' answers. The manual now says "about half". The script runs the feed's task alone: an edge that is also opening sessions
has a longer interval. The largest district of the reference fleet, 4,700 devices, gets an update every 2.0 to 2.3 s.

## The jitter buffer

The allowance counts from the delay of one frame, the first that a connection uses. At 1080p the stream's own variation takes
part of it, so an added 35 ms moved the due times in one connection of five. Without an added delay, none of 900 frames moved
them. The allowance stays, because raising it delays every frame and the manual recommends the low-resolution stream. The
source is a test pattern, whose frames vary less in size than a street's.

The 5 s timeout is right, but it is not the outage: the 1 s delay before reconnecting and the discarded first second follow it.

## etcd

A device at the cap reserves every 70 s, so 40,000 make 571 charges a second. The script sends 667, directly to the store, and
scans all accounts every 30 s. The runs had `--duration-s` 480, 1440 and 240, each followed by 16 leader changes, and every
account's spend was exact after 2.0 million charges in all.

Memory still rose after 8 minutes of the first run, hence the longer second one: it stayed between 325 and 346 MB from minute 4 to
24, and peaked while members rejoined. From minute 4, the disk's peak alternates between 277 and 342 MB, a difference of one
preallocated log file. The stated sizes stay as slack. The term of three backups was not tested, since the store held no models.

The earlier 2 s came from an idle store's next commit ([etcd-recovery.md](etcd-recovery.md)). Under load, the figure is the slowest
charge from its due time, with its read and its retries. Without a fault, that was 0.90, 0.53 and 0.31 s.

## Operation counts

The device's total is 8,155,392 in the encoder's graph, which includes the local head, 1,110,528 in the fusion, and 552,960 in the
projection. Only convolutions and matrix products count. ONNX's shape inference stops at ONNX Runtime's own int8 operators, so the
script runs each graph to get its shapes.
