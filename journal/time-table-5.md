# Time table 5: the full fleet, and what its hosts allow

**The question, which one machine cannot answer.** [The fourth table](time-table-4.md) had 96.8% on time, and the third 99.05%. How much of that loss is the hosts' and how much the code's? `benchmarks/host_stalls.py` now runs on every core beside the fleet, with real-time priority, and measures how long the hypervisor stops that core. The run is `full_fleet.toml` on the 96 edge cores of the first table.

## The first run

It ran commit 9b53d87b on 64 shared AMD EPYC virtual machines: 96 edge cores, 24 for the other servers, and 272 for devices, in equal shares. It cost 115 core-hours.

**No safety condition was violated. Outside faults 98.2% were on time, and 97.0% in the worst district,** against goals of 99% and 98%.

- **We had guessed wrongly that hosts stall.** The longest stop of a core was 22 ms on the median host, and 109 ms on the worst. Stops beyond the 70 ms that a frame can spare took 0.0001% of all cores' time.
- **Some hosts are slow instead, for the whole run.** Four of the 34 device hosts lost 2.2 to 2.9 of their 8 cores in slices of a few milliseconds, had under one core idle, and got 78 to 94%. They account for 1.4 of the 1.8 points that the fleet lost with its faults. Twenty-four hosts had 99.8% or more with the faults included, and about three idle cores each. Two others held the partitioned cameras.
- **A slow edge's host costs little.** One lost 2.3 of its 4 cores and passed its cameras on.

So the fleet's figure is mostly that of the simulator's slowest hosts, which is the case for spreading their work. The 1,000 full devices took 82 of those hosts' 116 busy cores.
