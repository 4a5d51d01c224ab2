# Compiled links, on their events' times

[The compiled state machine](compiled-state-machine.md) has replaced the three sequences and the interpreter's queue that this file describes. The events' times are unchanged.

## Problem

A precomputed device cost 243 microseconds per frame, against a goal of 40, and [small steps were exhausted](precomputed-devices.md#what-stands-in-the-way). The lag of a simulator's process also counted as the product's latency: in [the second full run](time-table-2.md), 8 of 80 device hosts held 68% of the lost frames. The link's logic must exist once, so a port was no option.

## The limit

These parts of a frame do not depend on the design. Each was timed in a compiled loop, or taken from `perf`'s share of a running process, on a Xeon at 2.1 GHz.

| Part | Microseconds |
| --- | --- |
| The kernel: one datagram each way over loopback, and page faults of the history | About 5 |
| Two calls of `getrandom` for the decoys | 1.6 to 2.3 |
| AES-GCM in both directions | About 1.5 |
| The canary filter on both datagrams | 3 |
| **Sum** | **About 12** |

## Options

| Design | Why not, or why |
| --- | --- |
| Compile only what surrounds the link's core | An estimated 100 to 140 microseconds |
| Free functions on NumPy records | The interpreter needs 100 ns or more per field and gets NumPy's integers. The token bucket and the controller would have lost their methods. Not built. |
| Copy the state into records and back | `AccountLink` reads the budget at any time, and would see old values. Not built. |
| Compile the whole state machine | Trials and the move policy use dictionaries and strings. It would be a rewrite of 1,300 lines, for events that are rare. |
| **`ctypes` structures, and a Numba type that points to them** | The classes keep their methods, a camera needs no compiler, and nothing is copied. Chosen. |

`flat_objects.py` gives the annotated attributes of a class a C layout. `simulation/compiler.py` compiles a method from its source when a compiled caller needs it. `compiled_links.py` has the three sequences of steps, for a slot, a reply and a check. Every decision in them is a method that a camera calls too, and so is the decoy sampler, whose `os.urandom` is `getrandom` there.

**What exists twice** is the order of those calls, the container of the releases in flight, the status cell of `encode_objects`, and the payload's bytes. A test therefore replays a compiled device's slots and replies through an interpreted machine, and requires the same datagrams, byte for byte. We removed four calls from the compiled sequences, one at a time. The test missed one, the controller's reading of a reply, because its scene kept the cost at the cap. It now has a quieter scene.

The conditions that admit an event to compiled code can only be too strict: the interpreter handles everything else.

## Event times

A request used to wait for its round trip and then leave, so any lag of the process was added to it. It now leaves with the next batch, and its reply is held for what remained of the round trip, counted from the kernel's time of arrival. The device sees the round trip plus the servers' true time, or the lag in place of the round trip if that is longer. This absorbs the whole round trip, where a delay in each direction would absorb half, and it needs no queue of requests.

The price is that an edge gets a request up to one round trip earlier than a real one would. It reads only relative times from a request. Links with a fault, or with a round trip above 250 ms, still delay the request.

## Three collapses

The first version worked at once, and was slower than the old one. An interpreted frame costs ten times as much as a compiled one, so any path from lag to interpretation is a feedback loop.

| Version | Result | Cause | Change |
| --- | --- | --- | --- |
| Events older than 90 ms were handled at that age | 800 devices: 30% and 58% on time, 186 and 119 microseconds | One stall made timely replies late. Their timeouts were interpreted, so the next batch took 170 ms, and so on. | A reply keeps its true time, and only timers are deferred. The interpreter gets 5 ms per batch, from a queue. A dense process skips a slot before its lag would cause a retransmission. The three were measured together: 100%, at 52 microseconds. |
| One queue of events | 15,000 devices on 32 cores: 23% on time, and 71% of the captured frames interpreted | The queue took 95 ms, and a device has a slot every 67 ms. It always had a next event waiting, so it never returned to compiled code. 800 devices had never built such a queue. | A device's turn takes all its events. |
| A suspect of the canary filter was interpreted | 1,100 interpreted events in the 26th second of each process | Sequence number 376 is the bytes of a zlib header, and all devices reach it together. | The filter reads the next bytes too, and a suspect is scanned without leaving compiled code. |

Processes now hold devices of all districts. A failed edge then sends a share of each process to the interpreter, and a slow host no longer makes one district the worst. A failover costs about 4 ms per device. With two edges, half of each process moved at once, and a run on two hosts skipped up to 17 frames per camera. A scenario's edge faults therefore limit a process to 1,200 affected frames/s.

## Smaller changes

| Change | Gain by itself |
| --- | --- |
| A sort by vectorised ranks in place of Numba's quicksort | A release takes 3.5 microseconds in a loop, against 6.5 |
| Waiting slots are interpreted before waiting replies | 0 skipped frames against 188 when a round opens, in one run each of 800 devices |
| 6 system calls for a device's file, in place of about 30 | Not timed alone. File writes had 12% of the samples during renewals. |
| 64 devices start at a time, with their keys loaded before | 400 devices per process are online in 5.8 to 8.4 s, against 12 |
| Dense processes outrank a host's full devices | 1,285 skipped frames against 15,086 of 149,000, with 800 precomputed and 28 full devices on four shared cores, one run each |
| Starting slots up to 90 ms late, in place of 65. Not kept. | Under stalls of 90 ms in every 200, 92.7% on time against 92.0%, but with bursts of 3,000 events for the interpreter |

## Results

`benchmarks/simulated_frame_cost.py --device-count 400 --duration-s 60` ran alternately on four cores of a Xeon, at a machine load of 30 to 110. The time includes the first round's announcement and two renewals.

| Code | Microseconds per frame | On time |
| --- | --- | --- |
| a905d724 | 190, 217, 208 | 95.2%, 92.5%, 100% |
| 70446382 | 42, 50, 40 | 99.97%, 99.7%, 100% |

| Other runs | Microseconds per frame |
| --- | --- |
| 800 devices with steady grants, in seconds without a call | 24 to 31 |
| 1,200 devices with steady grants, and two rounds of 240 uploads in 105 s; 99.99% on time | 40 |
| The full fleet at 4a733b59, on AMD EPYC hosts behind software tunnels, with its faults | 54, against 243 |

**The goal of 40 is met only while nothing but frames happens.** In the full fleet, 0.4% of the requests left after their round trip had passed, and 1.6% of the frames were interpreted. 0.6% were skipped, against 0.3% before, and those were 40% of all losses. They came in episodes, the largest on hosts whose hypervisor withheld CPU time, and in the first second, when all full devices start their networks. The priority of dense processes followed from that run. Its effect at that size is not in this file.

**15,000 cameras on one machine are missed.** One run of `steady.toml` at 1a166c4c, shortened to 100 s, on 32 AMD EPYC virtual cores, had 45% on time against a goal of 99.9%, and no violation. It carried 218,000 frames/s at 99.4% in its sixth second. From about the tenth, when the first grants are renewed, the cores were saturated until the end: 52% of the frames were skipped, 17% of the others interpreted, a frame cost 178 microseconds, the edges' p99 was 46 to 62 ms, and 59,700 sessions were opened. 99% had a first session after 18 s.

## What stands in the way

- **A saturated host does not recover.** Our reading of that run is a fourth feedback loop: late edges start trials and moves, whose interpreted events and calls keep the edges late. We did not profile it. The next steps are to compile overdue releases and trials, and to shed precomputed frames for the whole host, as `LoadShedder` does for full devices.
- **A stall longer than the round trip still loses frames,** and now those of 400 cameras at once. A reply cannot be computed before its request has left.
- **Calls are interpreted.** A renewal costs a device's process about 4 ms, a round's parameters 2.5 ms and a failover 4 ms. They come in bursts, since all devices start together.
- **The start.** 3,200 devices took 19 and 28 s on four cores, which is 23 and 35 ms of CPU time each, servers included. The profile is flat: datagram calls have a fifth of a device's part, and TLS a fifth. 40,000 in 15 s on 32 cores would need 12 ms. The full fleet's 99% had a session after 24 s.
- **Memory** is about 0.45 MB per device: 165 MB for a process of 350.
- **Compiling** takes about 30 s, once per installation.
