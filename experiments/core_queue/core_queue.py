"""Lets the cameras of a process detect a few at a time, in an order that is the same for every frame.

Threads that share the cores evenly all finish last. Cameras in phase would then all need the longest wait, all miss
their slots in a slow period, and all get their replies at once. In a fixed order, only the last ones do.
"""

import contextlib
import heapq
import itertools
import threading
from collections.abc import Iterator

_RANK_COUNT = 8
_RANK_STEP_S = 0.0025  # more than the jitter of arrivals, and too little to starve a camera


class CoreQueue:
    def __init__(self, permit_count: int) -> None:
        self._permit_count = permit_count
        self._lock = threading.Lock()
        self._waiters: list[tuple[float, int, threading.Lock]] = []  # a heap
        self._camera_numbers = itertools.count()

    def add_camera(self) -> int:
        return next(self._camera_numbers)

    @contextlib.contextmanager
    def hold_core(self, camera_number: int, captured_at_s: float) -> Iterator[None]:
        """Wait for a core. Earlier frames go first, and the cameras' numbers order those of nearly the same time."""
        turn = threading.Lock()
        with self._lock:
            if self._permit_count:
                self._permit_count -= 1
            else:
                turn.acquire()
                priority_s = captured_at_s + camera_number % _RANK_COUNT * _RANK_STEP_S
                heapq.heappush(self._waiters, (priority_s, camera_number, turn))
        turn.acquire()
        try:
            yield
        finally:
            with self._lock:
                if self._waiters:
                    heapq.heappop(self._waiters)[-1].release()
                else:
                    self._permit_count += 1
