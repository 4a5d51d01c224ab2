# Bug 900: an edge that started in a store outage counted with outdated lines

**Found by** a developer, by reading. With real processes, a line was renamed while the edge was down, and the edge started while the store was down. In 40 s, the old line gained 36 observed seconds and the new one none, although both feed services had it. No flag named the cause.

**Cause.** A service that could not read the store supplied no lines, so that it could not undo a newer copy.

**Partly fixed.** An edge saves when the store last had its lines, and a service states how long ago it read the store. The edge takes the service's copy only if that read is later, and still prefers any service that reads the store. Both send ages, so a step of a clock does not change the order. In the same run, the old line then gained no second, and the new one 31. A service that starts during the outage supplies the copy on its disk. It dates that copy by its latest change, which it saves with the last of its transactions. With both services restarted, the result was the same.

**Cost.** Optional fields in the messages and in the edge's context, and an optional table. An edge whose lines release 0.3 has saved takes no such copy until a current service has answered once. After a reboot with a clock that is too fast, an edge overestimates its copy's age, and can take an older one until a current service answers. So can one whose service has saved a change under such a clock.

**Open.** The old lines apply, without a flag, while the edge reaches no service whose copy is known to be newer.

**Tests.** The first four in `tests/feed/test_edge_starts.py`. The fourth is an expected failure.

No fix is left to try: the edge must count during an outage, and cannot know of the change. A flag for all such time would mark the right counts of every other camera.
