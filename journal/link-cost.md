# The link's CPU time per frame

## Problem

A simulation runs thousands of devices on the product's link logic, within a target of 40 microseconds per frame. Sessions, queue and backoff alone took 17, and the aim for them was 8.

## Method

`benchmarks/link_cost.py` times the whole state machine, which also holds the budget, the token bucket and the noise controller. It leaves out the noise and all I/O. A second loop timed only the sessions and the queue, as the figure of 17 did. Old and new alternated three times, on three cores of a host whose other cores were busy. The interpreter's instructions, which do not depend on that load, were counted with `sys.settrace`.

| Microseconds per frame | Before | After |
| --- | --- | --- |
| Sessions and queue, 5,000 devices, against 2e39289c | 26.9, 27.8, 25.5 | 12.2, 11.0, 13.2 |
| The state machine, 10 devices, against the first version with slots and trials | 21.6, 23.0, 20.9 | 9.8, 12.5, 12.3 |
| The same, 5,000 devices | 34.6, 36.9, 49.2 | 25.8, 25.3, 27.0 |

The old sessions and queue took 26.7 here, and 17 on the prototype's machine, so the same ratio would give 7.8 there. That is an inference. On another machine, just after four simulations, the state machine took 17.5 to 18.7 at every size.

## Changes

They were measured only together.

- A slot has one record, where it had two and a named tuple. The constant part of its header is packed once.
- The last 31 bytes of a reply's header seldom change. If they equal the last reply's, they are not decoded. Edges keep their offers for 5 s, so that this holds.
- Heartbeats, windows, trials and retries are derived from the state in one function, which a steady device runs once a second. Before, each release scored the earlier ones.
- The driver tests for its two common actions, and has no table of bound methods.
- A slot can announce the next one, which then runs the timers. Behind 30 to 80 ms, 0.38 timers expire per frame, for the frames whose reply is still due at the next slot. Their timeout must be exact, since it starts the local result.
- The switch that turned off the controller's events is gone. It saved a simulated device up to 2 microseconds, which the table's right column includes.

## What failed

The reserve was first checked on every 30th sequence number, in place of every 8th. Devices that start together have the same numbers, so a quarter of a fleet renewed its grants in one frame interval. Four simulations all fell to 85% on time in their thirteenth second, whatever their fault. Each device now draws its own phase.

## What stood in the way

A frame takes about 1,400 interpreter instructions in 32 calls, of which the sessions and the queue have a third. No function has more than a tenth. With 5,000 devices, half of the time is cache misses on about 20 objects and their floats. Arrays across devices would remove those, but a real camera has one device, and the logic must exist once.

[The simulator now compiles these methods](compiled-links.md) on state with a C layout. Interpreted, that state is slower: `link_cost.py` gives 35 to 47 microseconds with 10 devices, against 14 to 17 in three simultaneous runs at a905d724. `ctypes` fields get none of the interpreter's specialised instructions, and a reply's whole header is decoded again. A real camera pays that once per frame. Its link process imports no compiler, and takes the same 0.57 s and 93 MB to load.

Two hooks remain for the simulator: `Budget.initial_age_s` and `suspend_video_timeout`. Each sets a state that a real run reaches only by waiting.
