# Time table 3: the full fleet with compiled simulated devices

**The question, which one machine cannot answer.** In [the second table](time-table-2.md), slow simulator hosts set the fleet's figure, the feed refused queries, and a fault of the simulator violated P5. With devices that run on their events' times, do 40,000 cameras on the same 96 edge cores have 99% on time and no violation, for at most 120 core-hours? One machine cannot hold 1,000 full devices beside 600,000 frames/s.

**The rehearsal,** at ae8ff20d, put 1,120 cameras on one host of 8 cores, and their servers on another. The device host was 48% busy, at 65 microseconds per precomputed frame and 4.7 ms per full one, so the run gets 36 such hosts.
