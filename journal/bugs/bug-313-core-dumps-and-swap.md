# Bug 313: frames can reach core dumps and swap

## How it showed

The round's code review found it. `systemd-coredump` can ignore `LimitCORE`, `MemorySwapMax` needs the memory controller, and one killed child restarted a service.

## Cause

The units relied on those two settings, and on the default `OOMPolicy`.

## Fix

The device's unit sets `CoredumpFilter=0` and `LimitMEMLOCK=infinity`, and both units `OOMPolicy=continue`. `serve device`, `detect` and `calibrate` call `mlockall`, and so do the children that get frames. With `MCL_ONFAULT` only used pages are locked. The cost is that the libraries' used pages stay resident too.

Under a finite limit, a successful call would make a later allocation fail. Such a process does not lock, and warns if the machine swaps to a disk. The Python interface leaves its caller's memory alone. A training child locks once it has received its frames, a few milliseconds later.

An earlier guess was that a limit of 8 MiB prevents a test. Root's `CAP_IPC_LOCK` permits the call. The units did not run under systemd.

## Test

`tests/camera/test_memory.py`
