"""Timeouts that do not count the time by which a process of precomputed devices lags.

A real camera reads a response when it arrives. Here hundreds of devices share one event loop, so a response can wait in
its socket until the call has timed out, and each repeated call would add to that lag. No frame's deadline uses this.
"""

import asyncio
import time
from typing import Any

_TICK_INTERVAL_S = 0.05
_USUAL_DELAY_S = 0.01  # of a timer; only what exceeds it is lag


class LoopLag:
    """Sums the delays of a periodic timer. Construct it inside the event loop."""

    def __init__(self) -> None:
        self._total_s = 0.0
        self._schedule_tick()

    def get_total_s(self) -> float:
        return self._total_s + max(0.0, time.monotonic() - self._due_at_s - _USUAL_DELAY_S)

    def create_timeout(self, delay_s: float | None) -> "_ExtendedTimeout":
        """Like `asyncio.timeout`."""
        return _ExtendedTimeout(self, delay_s)

    def _schedule_tick(self) -> None:
        self._due_at_s = time.monotonic() + _TICK_INTERVAL_S
        asyncio.get_running_loop().call_later(_TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        self._total_s = self.get_total_s()
        self._schedule_tick()


class _ExtendedTimeout:
    def __init__(self, lag: LoopLag, delay_s: float | None) -> None:
        self._lag = lag
        self._delay_s = delay_s
        self._timeout = asyncio.Timeout(None)
        self._timer: asyncio.Handle | None = None

    async def __aenter__(self) -> asyncio.Timeout:
        if self._delay_s is not None:
            self._expires_at_s = time.monotonic() - self._lag.get_total_s() + self._delay_s
            self._timer = asyncio.get_running_loop().call_later(self._delay_s, self._check_expiry)
        return await self._timeout.__aenter__()

    async def __aexit__(self, *exception: Any) -> None:
        if self._timer:
            self._timer.cancel()
        await self._timeout.__aexit__(*exception)

    def _check_expiry(self) -> None:
        loop = asyncio.get_running_loop()
        remaining_s = self._expires_at_s + self._lag.get_total_s() - time.monotonic()
        if remaining_s > _USUAL_DELAY_S:
            self._timer = loop.call_later(remaining_s, self._check_expiry)
        else:
            self._timeout.reschedule(loop.time())
