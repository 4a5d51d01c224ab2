"""Real-time priority for the threads that must not wait for pixel work. A unit grants it with `LimitRTPRIO=2`."""

import contextlib
import os
from collections.abc import Iterator

# With the value 0, no thread asks for the priority. That shows how a device runs where none can be granted.
REAL_TIME_VARIABLE = "DPSPLIT_REAL_TIME"
LINK_PRIORITY = 2
RESULT_PRIORITY = 1  # below the link's, since the time that a result takes depends on its boxes
# A thread keeps the interpreter for this long while another one waits for it.
THREAD_SWITCH_INTERVAL_S = 0.0005


def request_real_time_priority(priority: int) -> bool:
    """Return whether the calling thread has it. The threads and processes that it starts do not."""
    if os.environ.get(REAL_TIME_VARIABLE) == "0":
        return False
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(priority))
    except OSError:  # a sandbox may also answer that it has no such policy
        return False
    return True


def request_result_priority() -> bool:
    """Take `RESULT_PRIORITY` only where the link can have its higher one."""
    return request_real_time_priority(LINK_PRIORITY) and request_real_time_priority(RESULT_PRIORITY)


@contextlib.contextmanager
def prioritize_results() -> Iterator[bool]:
    """Give the calling thread `RESULT_PRIORITY` within the block, and yield whether it has been granted."""
    is_granted = request_result_priority()
    try:
        yield is_granted
    finally:
        if is_granted:
            os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
