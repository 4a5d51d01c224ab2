"""Copies the closed hours that a service lacks from its peers, newest first, while it answers for the others."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

from dpsplit.common.errors import DpsplitError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.protocol.count_messages import Coverage

_RETRY_INTERVAL_S = 1

_logger = logging.getLogger(__name__)


class HourQueue:
    """The hours of which one peer has further reports."""

    def __init__(self, peer_name: str) -> None:
        self._peer_name = peer_name
        self._items: dict[int, list[Coverage]] = {}  # by hour
        self._failed_at_s: dict[int, float] = {}  # by hour whose last copy has failed
        self._has_items = asyncio.Event()

    def add_hours(self, items: dict[int, list[Coverage]], *, is_complete: bool) -> None:
        """With `is_complete`, `items` are all that the peer has further reports of."""
        if is_complete:
            self._items, self._failed_at_s = {}, {}
        if len(items) > 1:
            _logger.info("copying %d hours of counts from %s", len(items), self._peer_name)
        for hour, hour_items in items.items():
            merged = {(item.edge, item.run_id): item for item in (*self._items.get(hour, ()), *hour_items)}
            self._items[hour] = list(merged.values())
            self._has_items.set()

    def list_hours(self, hours: range, *, has_failed: bool) -> list[int]:
        return [hour for hour in self._items if hour in hours and (hour in self._failed_at_s) == has_failed]

    async def copy_forever(
        self, copy_hour: Callable[[int, list[Coverage]], Awaitable[None]], on_progress: Callable[[], None]
    ) -> NoReturn:
        """An hour that fails, as a damaged one does, is retried after the others."""
        while True:
            self._has_items.clear()
            if not self._items:
                await wait_with_timeout(self._has_items.wait(), _RETRY_INTERVAL_S)
                continue
            hour = min(self._items, key=lambda item: (self._failed_at_s.get(item, 0), -item))
            items = self._items[hour]
            try:
                await copy_hour(hour, items)
            except DpsplitError:  # the peer's health or the watch of servers reports the cause
                self._failed_at_s[hour] = time.monotonic()
                on_progress()
                await asyncio.sleep(_RETRY_INTERVAL_S)
                continue
            self._failed_at_s.pop(hour, None)
            if self._items.get(hour) is items:
                del self._items[hour]
            on_progress()
