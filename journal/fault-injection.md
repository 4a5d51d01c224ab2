# Injecting faults without root

## Problem

The simulator must partition, delay and silence thousands of processes on a developer's machine and in CI, without
root, on the production code. A scenario can cut off 30% of a district, so a fault selects processes, not ports.

## Options

| Option | Why it lost or won |
| --- | --- |
| nftables and netem, one network namespace per process | Needs root, and thousands of namespaces. Not built. |
| A proxy process on every link | Doubles the system calls of each frame, and becomes the bottleneck of a 12,500 frames/s run. Not built. |
| A shared table, read at the client's end of each link | Chosen. Every link has exactly one client, and it passes `Network`. A fault is one write to a mapped file, and takes effect in all processes at once, also in one that is stopped or restarts. |

With 190 device processes at 5 frames/s on a loaded machine, the delayed send cost 59 microseconds per frame, of which
49 were the real encryption and system call. The camera, the recorder and the canary scan added about 250, of 3,030 for
the whole device. Caches are cold in such a fleet.

## Decisions that followed

- **One timer per round trip.** The request waits for the whole round trip, and the reply is not delayed. The client
  cannot tell the difference, and each timer is a cold wake-up of a process. Delaying the request and not the reply
  also makes the kernel's "port closed" error arrive one round trip after the send, as it would.
- **A partition stalls a stream and does not fail it.** The call waits inside its caller's timeout, and goes through if
  the partition ends first. That produces the late duplicates that idempotent calls must survive.
- **etcd's peer traffic has no Python client.** A relay in each member's own process group carries it, only in
  scenarios that partition the store. The first plan identified the calling member by the socket's owner, which needs a
  scan of every process's descriptors and fails across hosts. The relay now ends TLS and reads the caller's certificate.
- **A triggered fault is a signal to the process's own group,** sent inside `report_event`. A request to the runner would
  arrive after the reply that the fault is meant to prevent.
- **The simulated wall clock stops at the end.** Otherwise a round can commit between the final read of the accounts and
  that of the versions, and the checker would see an acknowledged version that the final state lacks.
- **Disk faults on etcd members wait for each other.** Validation compares only the scheduled intervals, but a wiped
  disk stays lost until the member has caught up.
- **A crash without a fault fails the run.** The process is restarted, as a service manager would, so the promises may
  all hold; a crash would then go unnoticed.

## Across hosts

Each host runs the whole fault schedule from its own copy of the scenario, so no command travels. The one exception
to "each host decides alone" is a `"leader"` target: the first host to kill the leader would make the others name its
successor, so host 0 names it for all. Values stay on host 0 for the whole run, so a host that is restarted passes the
start barriers again without any special protocol.

The history of 40,000 devices has about 400 million frames, so each host checks its own and sends a summary.

## Random faults

`--random-faults` draws any action but `limit_workers`, `delay_link`, `stall_link` and `change_address`. `make test-exclusive` runs `replicated.toml` that way, with only full devices.
