# The fork server

## Problem

One operating-system process per device, 2,000 to 3,000 of them, at 15 MiB (PSS) each. A Python process that has
imported NumPy, ONNX Runtime, aiohttp and cryptography and loaded the graphs holds about 80 MiB of anonymous memory, and
takes a second of CPU to get there.

## Design

A separate process imports everything, loads the graphs and the model, renders the frame bank, and runs the frame path
and a few TLS calls once. It then freezes the garbage collector and forks every device and server. It has no threads
and no event loop, which the command's own process cannot promise: it runs asyncio, and draws progress.

It is also the subreaper. `wait4` gives it the CPU time of killed processes and of their orphans (edge workers, etcd),
and it reports an exit only when a role's whole process group is gone, so a restart never finds its port taken. It kills
everything when its standard input closes, which covers a SIGKILL of the command.

## What a device still copies

Private dirty memory of one device after 40 frames and before any training, without the shared frame bank. One run each;
repeated runs differ by about 0.2 MiB.

| Variant | MiB |
| --- | --- |
| Imports, graphs, a dry run of the frame path, `gc.freeze` | 14.7 |
| The same, with the allocators' free blocks filled before the fork | 14.6 |
| The first, with a dry run of TLS and HTTP calls and one libuv worker thread in place of four (chosen) | 13.5 |
| The chosen one with `PYTHONMALLOC=malloc` | 16.1 |
| The chosen one after `malloc_trim` | 11.7 |

- **Wrong guess: scattered free blocks.** A child allocates only about 2,000 objects, yet dirties 2,000 pages of
  Python's arenas, which looked like one page per reused free block. Filling those blocks gained nothing
  (`experiments/fork_memory.py`). The pages are dirtied by reference counts of inherited objects. A profile hook that
  read the dirty total after every call found no step above 110 KiB, so there is no single culprit to remove.
- **A measuring error.** The first probe called `set(sys.modules)` to list late imports, and so itself dirtied 1.6 MiB.
- **`malloc_trim` gains nothing before the first round.** It frees the frame path's temporary arrays, which the next
  frame faults in again. After two rounds it does: freed download and upload buffers had raised a device to 21.4 MiB,
  and one arena with a trim after each download and upload holds it at 18.6 MiB.
- **Training dominated at first.** The gradient ran in a thread, whose peak stayed in the heap: 43 MiB per device on
  average after one round. It now runs in a child process (training-on-the-device.md).
- **The frame bank is a `memfd`.** It holds up to 1.4 GB, and as a file its write-back would compete with the store's
  `fsync` calls.
- **Sealing a seed imports six modules of `cryptography`.** Every device did so at its first upload. One dry run before
  the fork saves 0.9 MiB.
- **Most copied pages are almost unchanged.** Of 13.7 MiB of a device's private heap pages, 3.9 MiB were identical to the
  fork server's, and 4.1 MiB differed in at most four words. Filling the free blocks again changed neither that nor the
  CPU time. device-cpu.md has the PSS that remains.
