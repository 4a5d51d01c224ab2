# The accountant's memory

In `one_hour.toml` an accountant's PSS grew from 38 to 54 MiB and was still rising. There were two causes, and neither
leaked an object.

To accelerate it, 240 devices made 27,600 reservations at one accountant on SQLite. With *churn*, each device stays
connected and reconnects before half of its calls. With *faults*, a tenth of the calls time out within 20 ms, and the store
is paused four times and killed four times. Private memory (USS) in MiB, after the first 240 calls and at the end, one run each:

| Server | Short connections | With faults | Churn | Churn with faults |
| --- | --- | --- | --- | --- |
| Before | 13.8 to 14.5 | 13.7 to 30.8 | 23.4 to 25.5 | 22.4 to 38.5 |
| Default collection threshold | | 13.7 to 16.4 | 23.5 to 26.5 | |
| Before, with `MALLOC_MMAP_THRESHOLD_=131072` | | | 22.7 to 23.3 | |
| Default threshold and `TlsStream` | | 12.8 to 13.8 | 17.8 to 18.5 | 17.4 to 19.2 |
| Threshold 10,000 and `TlsStream` (chosen) | | 12.7 to 15.0 | 17.9 to 18.9 | 17.8 to 20.6 |

**Garbage.** A failed request leaves a reference cycle through its traceback. The threshold of 100,000 objects, set for
[a fleet's start](fleet-start.md), let 16 MiB of them accumulate. It is now 10,000.

**Sparse buffers.** I first took the garbage for the whole answer. But in the scenario compressed to ten minutes, PSS rose from
28.8 to 30.5 MiB over the last 300 s while the collector's count stood still. That is 20 MiB an hour. The heap was 96 MiB
with 32 MiB resident: uvloop's TLS transport allocates about 256 KiB per connection and touches a few pages. As the allocator
reuses those blocks, more of their pages become resident. Giving each block its own mapping stopped the growth, which confirms it.
The server now has no such buffer. In the same scenario PSS was 20.6 MiB at 360 s and 20.7 MiB at 600 s. The full hour was not run again.

**The bound.** Memory follows the number of open connections, at 25 KiB each: RSS was 199 MiB with 5,000 devices and 403 MiB
with 13,333. One accountant that served all 40,000 would need about 1.1 GiB.
