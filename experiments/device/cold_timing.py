"""Times functions as a fleet runs them: in hundreds of forked processes, five times a second, on cold caches."""

import gc
import mmap
import os
import random
import time
from collections.abc import Callable, Mapping

import numpy as np

PROCESS_COUNT = 300
CALL_COUNT = 30
INTERVAL_S = 0.2
OTHER_WORK_BYTES = 2**21  # stands for the rest of a frame's path


def measure_cold_times_us(builders: Mapping[str, Callable[[], Callable[[], object]]]) -> dict[str, int]:
    """Return the CPU time per call of the function that each builder returns. All run at the same time."""
    names = list(builders)
    times_s = np.frombuffer(mmap.mmap(-1, 8 * PROCESS_COUNT * CALL_COUNT)).reshape(PROCESS_COUNT, CALL_COUNT)
    for build_function in builders.values():
        build_function()()
    gc.freeze()
    start_s = time.monotonic() + 2
    for process_index in range(PROCESS_COUNT):
        if os.fork() == 0:
            function = builders[names[process_index % len(names)]]()
            function()
            other_memory, phase = np.ones(OTHER_WORK_BYTES, np.uint8), random.random()
            for call_index in range(CALL_COUNT):
                time.sleep(max(0, start_s + (call_index + phase) * INTERVAL_S - time.monotonic()))
                start_cpu_s = time.thread_time()
                function()
                times_s[process_index, call_index] = time.thread_time() - start_cpu_s
                other_memory += 1
            time.sleep(INTERVAL_S)
            os._exit(0)
    for _ in range(PROCESS_COUNT):
        os.wait()
    return {
        name: round(1e6 * np.median(times_s[index :: len(names)], axis=0).mean()) for index, name in enumerate(names)
    }
