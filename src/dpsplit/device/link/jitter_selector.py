"""The selector of the link's event loop. Its random delays hide how long the link waited for a core or for its caches.

Both depend on the pixel work of the camera's process. See journal/device-timing.md.
"""

import math
import os
import random
import select
import selectors
import socket
import time
from typing import Any

MAX_WAKE_DELAY_S = 0.002
MAX_TCP_DELAY_S = 0.04

_random = random.SystemRandom()


class JitterSelector(selectors.SelectSelector):
    """Delays TCP events by up to `MAX_TCP_DELAY_S`, and each wake-up by up to `max_wake_delay_s`. For sockets only.

    The delays are triangular, since a shift would show at the bounds of a uniform distribution. It uses select(2),
    since epoll's whole milliseconds would carry the phase of one wake-up into the next.
    """

    def __init__(self, max_wake_delay_s: float = MAX_WAKE_DELAY_S) -> None:
        super().__init__()
        self._max_wake_delay_s = max_wake_delay_s
        self._is_tcp: dict[int, bool] = {}  # by file descriptor
        self._descriptors: dict[bool, tuple[list[int], list[int]]] = {}  # to read and to write, by `includes_tcp`
        self._tcp_due_at_s = math.inf  # finite while a TCP event is delayed

    def register(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        key = super().register(fileobj, events, data)
        with socket.socket(fileno=os.dup(key.fd)) as duplicate:
            self._is_tcp[key.fd] = duplicate.proto == socket.IPPROTO_TCP
        self._descriptors.clear()
        return key

    def unregister(self, fileobj: Any) -> selectors.SelectorKey:
        self._descriptors.clear()
        return super().unregister(fileobj)

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        tcp_delay_s = self._tcp_due_at_s - time.monotonic()
        if tcp_delay_s <= 0:
            self._tcp_due_at_s = math.inf
            return self._wait_for_events(0, includes_tcp=True)
        timeout_s = min(tcp_delay_s, math.inf if timeout is None else max(timeout, 0))
        wake_delay_s = _random.triangular(0, self._max_wake_delay_s) if timeout_s else 0
        events = self._wait_for_events(timeout_s + wake_delay_s, includes_tcp=tcp_delay_s == math.inf)
        if not events:
            return events
        other_events = [(key, mask) for key, mask in events if not self._is_tcp[key.fd]]
        if len(other_events) < len(events):
            self._tcp_due_at_s = time.monotonic() + _random.triangular(0, MAX_TCP_DELAY_S)
        if other_events and wake_delay_s:
            time.sleep(wake_delay_s)
        return other_events

    def _wait_for_events(self, timeout_s: float, *, includes_tcp: bool) -> list[tuple[selectors.SelectorKey, int]]:
        if includes_tcp not in self._descriptors:
            keys = [key for key in self.get_map().values() if includes_tcp or not self._is_tcp[key.fd]]
            self._descriptors[includes_tcp] = (
                [key.fd for key in keys if key.events & selectors.EVENT_READ],
                [key.fd for key in keys if key.events & selectors.EVENT_WRITE],
            )
        readable, writable, _ = select.select(
            *self._descriptors[includes_tcp], [], None if timeout_s == math.inf else timeout_s
        )
        if not (readable or writable):
            return []
        return [
            (self.get_key(fd), selectors.EVENT_READ * (fd in readable) | selectors.EVENT_WRITE * (fd in writable))
            for fd in {*readable, *writable}
        ]
