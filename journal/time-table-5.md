# Time table 5: the full fleet, and what its hosts allow

**The question, which one machine cannot answer.** [The fourth table](time-table-4.md) had 96.8% on time, and the third 99.05%. How much of that loss is the hosts' and how much the code's? `benchmarks/host_stalls.py` now runs on every core beside the fleet, with real-time priority, and measures how long the hypervisor stops that core. The run is `full_fleet.toml` on the 96 edge cores of the first table.
