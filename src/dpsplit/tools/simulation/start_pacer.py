"""Starts the devices of a process as fast as its own CPU allows, whatever the servers do.

Real cameras have a CPU each. A process that starts more devices than it can serve reads all their replies too late,
and none gets online. Waiting for devices to be online would instead shield slow servers from a real fleet's load.
"""

import asyncio
import time

_MIN_INTERVAL_S = 0.005
_MAX_LAG_S = 0.06  # of the event loop
# A start's later steps follow its first one by several round trips, so the lag shows them only after this time.
_FIRST_INTERVAL_S = 0.25
_MAX_INTERVAL_S = 0.5


class StartPacer:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._interval_s = _FIRST_INTERVAL_S
        self._next_start_s = 0.0

    async def wait_for_turn(self) -> None:
        """The rate of starts halves after a late wake-up, and otherwise rises by a quarter."""
        async with self._lock:
            while (delay_s := self._next_start_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
                if time.monotonic() - self._next_start_s > _MAX_LAG_S:
                    self._interval_s = min(2 * self._interval_s, _MAX_INTERVAL_S)
                    self._next_start_s = time.monotonic() + self._interval_s
            self._interval_s = max(0.8 * self._interval_s, _MIN_INTERVAL_S)
            self._next_start_s = time.monotonic() + self._interval_s
