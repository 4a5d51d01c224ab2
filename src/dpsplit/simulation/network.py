"""Latency, rate limits, partitions and losses, applied at the client's end of each link."""

import asyncio
import functools
import math
import operator
import random
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.device.driver import CallAt
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import SessionTicket
from dpsplit.simulation.fault_table import FaultTable
from dpsplit.simulation.scenario import NetworkSettings
from dpsplit.transport.network import Channel, Network

_RETRANSMISSION_INTERVAL_S = 0.2
_MAX_DATAGRAM_QUEUE_S = 1.0


async def wait_until_linked(table: FaultTable, row: int, peer_row: int) -> None:
    """A partition holds a stream's bytes, as TCP does, and they arrive when it ends."""
    while table.is_link_cut(row, peer_row):  # noqa: ASYNC110 (another process writes the table)
        await asyncio.sleep(_RETRANSMISSION_INTERVAL_S)


class _SimulatedChannel(NamedTuple):
    send_message: Callable[[bytes], None]
    close: Callable[[], None]


class SimulatedNetwork(Network):
    """The network of the process in `row`. A device passes its `latency`, and a server None.

    A request waits for the whole round trip before it leaves, which costs one timer and looks the same to the client.
    """

    def __init__(
        self,
        table: FaultTable,
        row: int,
        server_rows: Mapping[str, int],
        latency: NetworkSettings | None,
        call_at: CallAt | None = None,
    ) -> None:
        self._table = table
        self._call_at = call_at
        self._row = row
        self._server_rows = server_rows
        self._is_device = latency is not None
        self._latency = latency or NetworkSettings()
        self._idle_times_s: dict[tuple[int, bool], float] = {}

    async def exchange(
        self, endpoint: Endpoint, method_name: str, request: bytes, send: Callable[[], Awaitable[bytes]]
    ) -> bytes:
        server_row = self._server_rows[endpoint.name]
        if delay_s := self._draw_delay_s() + self._queue_bytes(server_row, len(request), is_request=True):
            await asyncio.sleep(delay_s)
        while self._is_request_dropped(server_row):  # noqa: ASYNC110 (a shared table)
            await asyncio.sleep(_RETRANSMISSION_INTERVAL_S)
        try:
            response = await send()
        except DpsplitError:
            await self._wait_for_reply(server_row)
            raise
        if delay_s := self._queue_bytes(server_row, len(response), is_request=False):
            await asyncio.sleep(delay_s)
        await self._wait_for_reply(server_row)
        return response

    def open_channel(
        self,
        endpoint: Endpoint,
        ticket: SessionTicket,
        on_message: Callable[[bytes], None],
        on_broken: Callable[[], None],
    ) -> Channel:
        table, server_row = self._table, self._server_rows[endpoint.name]
        # These cells repeat `_has_fault` and `is_link_cut` for a device and an edge, so that one call reads them all.
        rows = (self._row, server_row) * 4
        columns = [table.get_partition_counts(Role.EDGE), table.get_partition_counts(Role.DEVICE)]
        columns += [table.partition_counts] * 2 + [table.datagram_drop_counts] * 2
        request_columns, reply_columns = columns + [table.request_drop_counts] * 2, columns + [table.drop_counts] * 2

        def deliver_message(plaintext: bytes) -> None:
            if not any(map(operator.getitem, reply_columns, rows)):
                on_message(plaintext)

        def transmit_message(plaintext: bytes) -> None:
            if not any(map(operator.getitem, request_columns, rows)):
                channel.send_message(plaintext)

        def send_message(plaintext: bytes) -> None:
            queue_s = self._queue_bytes(server_row, len(plaintext), is_request=True, max_delay_s=_MAX_DATAGRAM_QUEUE_S)
            if not (delay_s := queue_s + self._draw_delay_s()):
                transmit_message(plaintext)
            elif queue_s <= _MAX_DATAGRAM_QUEUE_S:
                call_at(time.monotonic() + delay_s, functools.partial(transmit_message, plaintext))

        call_at: CallAt = self._call_at or asyncio.get_running_loop().call_at
        channel = super().open_channel(endpoint, ticket, deliver_message, on_broken)
        return _SimulatedChannel(send_message, channel.close)

    def _draw_delay_s(self) -> float:
        return (self._latency.round_trip_ms + self._latency.jitter_ms * random.random()) / 1000

    def _queue_bytes(
        self, server_row: int, size_bytes: int, *, is_request: bool, max_delay_s: float = math.inf
    ) -> float:
        """Return the time until `size_bytes` have passed the link to a server. Each direction has one queue.

        Bytes that would take longer than `max_delay_s` do not enter the queue.
        """
        if not (byte_duration_s := self._table.byte_durations_s[self._row] + self._table.byte_durations_s[server_row]):
            return 0
        now_s, key = time.monotonic(), (server_row, is_request)
        delay_s = max(0, self._idle_times_s.get(key, 0) - now_s) + size_bytes * byte_duration_s
        if delay_s <= max_delay_s:
            self._idle_times_s[key] = now_s + delay_s
        return delay_s

    def _is_request_dropped(self, server_row: int) -> bool:
        table = self._table
        return self._has_fault(table.request_drop_counts, server_row) or table.is_link_cut(self._row, server_row)

    def _has_fault(self, counts: "memoryview[float]", server_row: int) -> bool:
        """A server's fault affects the calls to it, and a device's fault the calls that it makes."""
        return server_row != self._row and bool(counts[server_row] or (self._is_device and counts[self._row]))

    async def _wait_for_reply(self, server_row: int) -> None:
        if self._has_fault(self._table.drop_counts, server_row):
            await asyncio.Future()  # The caller's timeout cancels it.
        await wait_until_linked(self._table, self._row, server_row)
