"""Measures how long a host's cores stand still, which no program on that host can make up for.

One process per core sleeps with real-time priority, so only a hypervisor or the kernel can delay it. Run it beside a
simulation. `lost_fraction` is the share of the time at which work that reaches a core would wait longer than
`--slack-ms`.
"""

import argparse
import json
import os
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

SLEEP_S = 0.01


def record_delays(core: int, duration_s: float) -> list[float]:
    """Return the delay of each wake-up on `core`, in seconds."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    delays_s = []
    end_s = time.monotonic() + duration_s
    while (start_s := time.monotonic()) < end_s:
        time.sleep(SLEEP_S)
        delays_s.append(time.monotonic() - start_s - SLEEP_S)
    return delays_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--slack-ms", type=float, nargs="+", default=[10, 35, 70])
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    with ProcessPoolExecutor(len(cores)) as executor:
        delays_by_core = executor.map(partial(record_delays, duration_s=arguments.duration_s), cores)
        delays_s = [delay_s for core_delays_s in delays_by_core for delay_s in core_delays_s]
    total_s = len(cores) * arguments.duration_s
    lost_fractions = {
        f"{slack_ms:g}": round(sum(max(0, delay_s - slack_ms / 1000) for delay_s in delays_s) / total_s, 5)
        for slack_ms in arguments.slack_ms
    }
    print(json.dumps({"longest_ms": round(1000 * max(delays_s)), "lost_fraction": lost_fractions}))


if __name__ == "__main__":
    main()
