# Bug 313: frames can reach core dumps and swap (open for swap)

## How it showed

The round's code review found it. `systemd-coredump` can ignore `LimitCORE`, `MemorySwapMax` needs the memory controller, and one killed child restarted a service.

## Cause

The units relied on those two settings, and on the default `OOMPolicy`.

## Fix

The device's unit sets `CoredumpFilter=0`, and both units `OOMPolicy=continue`. Neither ran under systemd. Swap stays open: it needs `mlockall` in the device and its children, which could not be tested under a hard limit of 8 MiB of locked memory.

## Test

`test_unit_keeps_frames_off_the_disk_without_the_memory_controller`, an expected failure that reads only the unit
