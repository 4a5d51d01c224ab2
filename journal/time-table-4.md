# Time table 4: the full fleet on the sizing page's cores

**The question, which one machine cannot answer.** [The third table](time-table-3.md) missed L5 for an unknown reason, and never ran the cores that `docs/sizing.md` advises. With those cores, the replay and the compiled state machine, does the worst district have 99% with its faults, and what are the longest waits?
