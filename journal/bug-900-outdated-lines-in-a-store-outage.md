# Bug 900: an edge that started in a store outage counted with outdated lines

**Found by** a developer, by reading. With real processes, a line was renamed while the edge was down, and the edge started while the store was down. In 40 s, the old line gained 36 observed seconds and the new one none, although both feed services had it. No flag named the cause.

**Cause.** A service that could not read the store supplied no lines, so that it could not undo a newer copy.

**Partly fixed.** An edge saves when the store last had its lines, and a service states how long ago it read the store. The edge takes the service's copy only if that read is later, and still prefers any service that reads the store. Both send ages, so a step of a clock does not change the order. In the same run, the old line then gained no second, and the new one 31.

**Cost.** Optional fields in the messages and in the edge's context. An edge whose lines release 0.3 has saved takes no such copy until a current service has answered once. After a reboot with a clock that is too fast, an edge overestimates its copy's age, and can take an older one until a current service answers.

**Open.** The old lines apply, without a flag, while the edge reaches no service that has read the store since its own start.

**Tests.** The first three in `tests/feed/test_edge_starts.py`. The third is an expected failure.

No fix is possible while no service answers: the edge must count, and cannot know of the change. **Left to try:** a restarted service could supply the copy on its disk, if it saved that copy's age. Its disk may be an old one, and it saves a change in several transactions, so that age must follow the last of them.
