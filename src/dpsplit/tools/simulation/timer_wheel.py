"""The timers of the frame path of one process's devices (journal/precomputed-devices.md)."""

import asyncio
import logging
import math
import time
from collections.abc import Callable

from msgspec import Struct

MIN_RESOLUTION_S = 0.001  # that of the event loop

_logger = logging.getLogger(__name__)


class Timer(Struct, gc=False):
    callback: Callable[[], None] | None

    def cancel(self) -> None:
        self.callback = None


class TimerWheel:
    """Rounds each expiry up to a grid, so that one wake-up serves several devices with warm caches."""

    def __init__(self, resolution_s: float, *, offset_s: float = 0) -> None:
        self._resolution_s, self._offset_s = resolution_s, offset_s
        self._slots: dict[int, list[Timer]] = {}
        self.due_at_s = 0.0  # of the slot that is running

    def call_at(self, time_s: float, callback: Callable[[], None]) -> Timer:
        index, timer = math.ceil((time_s - self._offset_s) / self._resolution_s), Timer(callback)
        try:
            self._slots[index].append(timer)
        except KeyError:
            self._slots[index] = [timer]
            self._schedule_slot(index, self._offset_s + index * self._resolution_s)
        return timer

    def _schedule_slot(self, index: int, due_at_s: float) -> None:
        delay_s = due_at_s - time.monotonic() + MIN_RESOLUTION_S / 2
        asyncio.get_running_loop().call_later(delay_s, self._run_slot, index, due_at_s)

    def _run_slot(self, index: int, due_at_s: float) -> None:
        if time.monotonic() < due_at_s:  # the event loop rounds its clock and each delay
            self._schedule_slot(index, due_at_s)
            return
        self.due_at_s = due_at_s
        for timer in self._slots.pop(index):
            try:
                if timer.callback is not None:
                    timer.callback()
            except Exception:
                _logger.exception("a timer's callback failed")
