# Results that said `offloaded` after the deadline

## Problem

With eight cameras in phase, `benchmarks/camera_latency.py` read 7 of 21,600 `offloaded` results after 150 ms. None may be late. [Earlier fixes](slots-without-arrival-times.md#late-labels) came from reading the code, and nothing had said whose delay this was.

## Method

Each result got four times on one clock: the relay's write of the frame's first byte, the device's capture time, the device's last reading of the clock for `latency_ms`, and the read by a process at real-time priority that does nothing else. That process passes the line to the benchmark's event loop, which was the old reader. The table has one run of 7,200 frames, with eight cameras in phase on a Xeon at a load of 90.

| Part, in ms | Median | 99% | Largest | Verdict |
| --- | --- | --- | --- | --- |
| The device's capture after the true first byte | -0.33 | 0.03 | 0.17 | No cause. It errs early, since a timestamp can make a frame due before it arrives. |
| From the device's clock reading to the dedicated reader | 0.11 | 0.27 | 3.75 | **The product's.** The label leaves 1.5 ms for this. |
| From there to the benchmark's event loop | 0.55 | 14.9 | 61 | **The benchmark's.** That loop also relays eight streams. |
| A result that is taken for an earlier frame's | | | 67 per frame | **The benchmark's,** in 259 results. Shifted or repeated boxes lag behind the marker that names the frame. |

My first suspect was the capture, since Linux merges queued segments and keeps the later time. It was never late by more than 0.17 ms.

That run had few `offloaded` results. A later one, of 4,800 frames at 98.8% on time, had two late `offloaded` results by the old reader and none by the dedicated one. The records of the original seven are gone, so their own causes are unknown. The old reader's delay exceeds 1.5 ms far more often than the other two.

## The write

The output's thread read the clock and then called `write`. Between the two, CPython can give the GIL to any of 25 other threads.

| Option | Verdict |
| --- | --- |
| A larger margin | It costs every camera timely results, and bounds nothing. |
| `ctypes.PyDLL`, which keeps the GIL | The interpreter can still switch after the clock's call returns, and a stalled disk would stop all cameras. |
| **One Numba kernel without the GIL, which reads the clock and writes** | Only the operating system can come between them, within about a microsecond. |

`latency_ms` is still taken before the encoding, so it can be a few milliseconds too low. The label cannot. A call of the Python interface has no such kernel, since its result returns through the interpreter.

The benchmark now has the dedicated reader. It numbers a result whose boxes name an earlier frame from its predecessor, and reports those as `inferred_count`.
