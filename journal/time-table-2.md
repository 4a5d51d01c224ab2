# Time table 2: the full fleet with slots, datagram sessions and the compiled worker

**The question, which one machine cannot answer.** Do 40,000 cameras at 15 frames/s on 96 edge cores offload 99% of their frames on time, does lateness still add sessions, and what is the next limit? One machine carries about 100,000 simulated frames/s, a sixth of the load. A rehearsal on two hosts comes first, and gives the size of the device hosts.
