"""Latency, rate limits, partitions and losses, applied at the client's end of each link."""

import asyncio
import functools
import math
import random
import time
from collections.abc import Awaitable, Callable, Mapping

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.device.driver import CallLater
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


def _draw_delay_s(round_trip_s: float, jitter_s: float) -> float:
    return round_trip_s + jitter_s * random.random()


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
        call_later: CallLater | None = None,
    ) -> None:
        self._table = table
        self.call_later = call_later
        self._row = row
        self._server_rows = server_rows
        self._is_device = latency is not None
        self.delays_s = (latency.round_trip_ms / 1000, latency.jitter_ms / 1000) if latency else (0, 0)
        self._idle_times_s: dict[tuple[int, bool], float] = {}

    async def exchange(
        self, endpoint: Endpoint, method_name: str, request: bytes, send: Callable[[], Awaitable[bytes]]
    ) -> bytes:
        server_row = self._server_rows[endpoint.name]
        if delay_s := _draw_delay_s(*self.delays_s) + self.queue_bytes(server_row, len(request), is_request=True):
            await asyncio.sleep(delay_s)
        while self._is_request_dropped(server_row):  # noqa: ASYNC110 (another process writes the table)
            await asyncio.sleep(_RETRANSMISSION_INTERVAL_S)
        try:
            response = await send()
        except DpsplitError:
            await self._wait_for_reply(server_row)
            raise
        if delay_s := self.queue_bytes(server_row, len(response), is_request=False):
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
        server_row = self._server_rows[endpoint.name]

        def deliver_message(plaintext: bytes) -> None:
            if not (self._is_datagram_path_cut(server_row) or self._is_reply_dropped(server_row)):
                on_message(plaintext)

        return _DelayedChannel(self, server_row, super().open_channel(endpoint, ticket, deliver_message, on_broken))

    def queue_bytes(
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

    def is_datagram_dropped(self, server_row: int) -> bool:
        return self._is_datagram_path_cut(server_row) or self._is_request_dropped(server_row)

    def _is_datagram_path_cut(self, server_row: int) -> bool:
        drop_counts = self._table.datagram_drop_counts
        return bool(drop_counts[server_row] or drop_counts[self._row]) or self._table.is_link_cut(self._row, server_row)

    def _is_request_dropped(self, server_row: int) -> bool:
        """A server loses the requests addressed to it, and a device those that it sends."""
        drop_counts = self._table.request_drop_counts
        is_dropped = drop_counts[server_row] or (self._is_device and drop_counts[self._row])
        return bool(is_dropped and server_row != self._row) or self._table.is_link_cut(self._row, server_row)

    def _is_reply_dropped(self, server_row: int) -> bool:
        """A server loses the replies that it sends. A device sends none, and loses those addressed to it."""
        drop_counts = self._table.drop_counts
        return bool(drop_counts[server_row] or (self._is_device and drop_counts[self._row]))

    async def _wait_for_reply(self, server_row: int) -> None:
        if server_row != self._row and self._is_reply_dropped(server_row):
            await asyncio.Future()  # The caller's timeout cancels it.
        await wait_until_linked(self._table, self._row, server_row)


class _DelayedChannel:
    def __init__(self, network: SimulatedNetwork, server_row: int, channel: Channel) -> None:
        self._network = network
        self._server_row = server_row
        self._channel = channel
        self._call_later: CallLater = network.call_later or asyncio.get_running_loop().call_later
        self._is_closed = False

    def send_message(self, plaintext: bytes) -> None:
        network = self._network
        queue_s = network.queue_bytes(
            self._server_row, len(plaintext), is_request=True, max_delay_s=_MAX_DATAGRAM_QUEUE_S
        )
        if queue_s > _MAX_DATAGRAM_QUEUE_S:
            return
        if delay_s := queue_s + _draw_delay_s(*network.delays_s):
            self._call_later(delay_s, functools.partial(self._transmit_message, plaintext))
        else:
            self._transmit_message(plaintext)

    def close(self) -> None:
        self._is_closed = True
        self._channel.close()

    def _transmit_message(self, plaintext: bytes) -> None:
        if not (self._is_closed or self._network.is_datagram_dropped(self._server_row)):
            self._channel.send_message(plaintext)
