"""A program that lets processes run for only a part of the time, until its standard input is readable.

Its arguments are the running time and the period in seconds, and the process IDs. A busy event loop could not keep
such short times.
"""

import os
import select
import signal
import sys
import time


def _signal_processes(process_ids: list[int], signal_number: int) -> None:
    for process_id in process_ids.copy():
        try:
            os.kill(process_id, signal_number)
        except ProcessLookupError:
            process_ids.remove(process_id)  # another process may get this ID


def run_duty_cycle(running_s: float, period_s: float, process_ids: list[int]) -> None:
    while not select.select([sys.stdin], [], [], running_s)[0]:
        _signal_processes(process_ids, signal.SIGSTOP)
        time.sleep(period_s - running_s)
        _signal_processes(process_ids, signal.SIGCONT)


if __name__ == "__main__":
    run_duty_cycle(float(sys.argv[1]), float(sys.argv[2]), list(map(int, sys.argv[3:])))
