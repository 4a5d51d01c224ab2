"""Latency, rate limits, partitions and losses, applied at the client's end of each link."""

import asyncio
import functools
import math
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Protocol

from msgspec import Struct

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.device.link.driver import CallAt
from dpsplit.protocol import budget_messages, edge_messages, fleet_statement, messages, replay_messages, round_messages
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import SessionTicket
from dpsplit.protocol.method import Method
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.transport.datagram_channel import DatagramChannel
from dpsplit.transport.network import Channel, Network
from dpsplit.transport.rpc_client import KEEPALIVE_TIMEOUT_S

DEVICE_METHODS = {
    method.name: method
    for module in (budget_messages, edge_messages, fleet_statement, messages, replay_messages, round_messages)
    for method in vars(module).values()
    if isinstance(method, Method) and Role.DEVICE in method.callers
}
_RETRANSMISSION_INTERVAL_S = 0.2
_STALL_POLL_INTERVAL_S = 0.02
_MAX_DATAGRAM_QUEUE_S = 1.0
# The round trips of a first datagram call to a server, which fetches its key, and of a call on a new TLS connection.
_FIRST_DATAGRAM_CALL_ROUND_TRIP_COUNT = 2
_NEW_CONNECTION_ROUND_TRIP_COUNT = 3

# Returns a device's round trip for what it sends at a monotonic time. An infinite one is a loss.
DrawRoundTrip = Callable[[float], float]


class MovableChannel(Channel, Protocol):
    @property
    def address_number(self) -> int: ...

    def change_address(self, address_number: int) -> None:
        """Send from the process's address of this number, and receive nothing more on earlier ones."""

    def send_early(self, plaintext: bytes, due_at_s: float) -> None:
        """Send now, and delay the reply as if the request had left at `due_at_s`."""


OpenChannel = Callable[[str, SessionTicket, Callable[[bytes], None], Callable[[], None]], MovableChannel]


async def wait_until_linked(table: FaultTable, row: int, peer_row: int) -> None:
    """A partition holds a stream's bytes, as TCP does, and they arrive when it ends."""
    while table.is_link_cut(row, peer_row):  # noqa: ASYNC110 (another process writes the table)
        await asyncio.sleep(_RETRANSMISSION_INTERVAL_S)


class _PartitionWatch:
    """Polls the table once for all calls of a process. Each of its hundreds of searching devices has several."""

    def __init__(self, table: FaultTable, row: int) -> None:
        self._table = table
        self._row = row
        self._has_ended: asyncio.Event | None = None

    async def wait_for_end(self) -> None:
        """Return once the process is not cut from every other one."""
        if self._has_ended is None and self._table.partition_counts[self._row]:
            self._has_ended = asyncio.Event()
            self._poll_table(self._has_ended)
        if self._has_ended:
            await self._has_ended.wait()

    def _poll_table(self, has_ended: asyncio.Event) -> None:
        if self._table.partition_counts[self._row]:
            asyncio.get_running_loop().call_later(_STALL_POLL_INTERVAL_S, self._poll_table, has_ended)
        else:
            self._has_ended = None
            has_ended.set()


_get_partition_watch = functools.cache(_PartitionWatch)


class _MovableDatagramChannel(DatagramChannel):
    address_number = 0

    def send_early(self, plaintext: bytes, due_at_s: float) -> None:
        raise NotImplementedError("a full device's network has no `max_advance_s`")

    def change_address(self, address_number: int) -> None:
        """A new source port is what an edge sees when a carrier's NAT gives the device another address."""
        self.address_number = address_number
        old_sockets = self._sockets
        for old_socket in old_sockets:
            self._connect_socket(*old_socket.getpeername()[:2])
        self._keep_sockets(self._sockets[len(old_sockets) :])


class SimulatedNetwork(Network):
    """The network of the process in `row`. Only a device has a `draw_round_trip_s`.

    A request waits for the whole round trip before it leaves, which costs one timer and looks the same to the client.
    A datagram whose round trip is below `max_advance_s` leaves at once, and the inner channel holds its reply.
    """

    def __init__(
        self,
        table: FaultTable,
        row: int,
        server_rows: Mapping[str, int],
        draw_round_trip_s: DrawRoundTrip | None,
        call_at: CallAt | None = None,
        open_inner_channel: OpenChannel = _MovableDatagramChannel,
        *,
        max_advance_s: float = -math.inf,
        get_time_s: Callable[[], float] = time.monotonic,
    ) -> None:
        self.max_advance_s = max_advance_s
        self.get_time_s = get_time_s  # of the datagrams
        self.table = table
        self.row = row
        self.draw_round_trip_s = draw_round_trip_s or (lambda now_s: 0.0)
        self._call_at = call_at
        self._open_inner_channel = open_inner_channel
        self._server_rows = server_rows
        self._is_device = draw_round_trip_s is not None
        self._idle_times_s: dict[tuple[int, bool], float] = {}
        self._answered_at_s: dict[tuple[int, bool], float] = {}  # by server, and by whether datagrams carried the call

    async def exchange(
        self, endpoint: Endpoint, method_name: str, request: bytes, send: Callable[[], Awaitable[bytes]]
    ) -> bytes:
        server_row = self._server_rows[endpoint.name]
        uses_datagrams = (
            self._is_device and method_name in DEVICE_METHODS and DEVICE_METHODS[method_name].uses_datagrams
        )
        for _ in range(self._count_round_trips(server_row, uses_datagrams=uses_datagrams)):
            await self._wait_for_round_trip(server_row)
        if delay_s := self.queue_bytes(server_row, len(request), is_request=True):
            await asyncio.sleep(delay_s)
        sent_at_s = time.monotonic()
        while self._is_request_held(server_row, uses_datagrams=uses_datagrams):
            await _get_partition_watch(self.table, self.row).wait_for_end()
            await asyncio.sleep(
                _RETRANSMISSION_INTERVAL_S - (time.monotonic() - sent_at_s) % _RETRANSMISSION_INTERVAL_S
            )
        try:
            response = await send()
        except DpsplitError:
            await self._wait_for_reply(server_row)
            raise
        if delay_s := self.queue_bytes(server_row, len(response), is_request=False):
            await asyncio.sleep(delay_s)
        await self._wait_for_reply(server_row)
        self._answered_at_s[server_row, uses_datagrams] = time.monotonic()
        return response

    def open_channel(
        self,
        endpoint: Endpoint,
        ticket: SessionTicket,
        on_message: Callable[[bytes], None],
        on_broken: Callable[[], None],
    ) -> Channel:
        call_at: CallAt = self._call_at or asyncio.get_running_loop().call_at
        channel = SimulatedChannel(self, self._server_rows[endpoint.name], call_at, on_message)
        channel.inner_channel = self._open_inner_channel(endpoint.host, ticket, channel.deliver_message, on_broken)
        return channel

    def queue_bytes(
        self, server_row: int, size_bytes: int, *, is_request: bool, max_delay_s: float = math.inf
    ) -> float:
        """Return the time until `size_bytes` have passed the link to a server. Each direction has one queue.

        Bytes that would take longer than `max_delay_s` do not enter the queue, and take an infinite time.
        """
        byte_duration_s = self.table.byte_durations_s[self.row] + self.table.byte_durations_s[server_row]
        if not byte_duration_s:
            return 0
        now_s = time.monotonic()
        key = (server_row, is_request)
        delay_s = max(0, self._idle_times_s.get(key, 0) - now_s) + size_bytes * byte_duration_s
        if delay_s > max_delay_s:
            return math.inf
        self._idle_times_s[key] = now_s + delay_s
        return delay_s

    def sum_faults(self, column: "memoryview[float]", server_row: int) -> float:
        """A server's fault affects the calls to it, and a device's fault the calls that it makes."""
        if server_row == self.row:
            return 0
        return column[server_row] + (column[self.row] if self._is_device else 0)

    def is_datagram_lost(self, server_row: int, direction_counts: "memoryview[float]") -> bool:
        return self.table.is_link_cut(self.row, server_row) or bool(
            self.sum_faults(self.table.datagram_drop_counts, server_row)
            or self.sum_faults(direction_counts, server_row)
        )

    def _count_round_trips(self, server_row: int, *, uses_datagrams: bool) -> int:
        answered_at_s = self._answered_at_s.get((server_row, uses_datagrams), -math.inf)
        if uses_datagrams:
            return 1 if answered_at_s > -math.inf else _FIRST_DATAGRAM_CALL_ROUND_TRIP_COUNT
        return 1 if time.monotonic() < answered_at_s + KEEPALIVE_TIMEOUT_S else _NEW_CONNECTION_ROUND_TRIP_COUNT

    async def _wait_for_round_trip(self, server_row: int) -> None:
        delay_s = self.draw_round_trip_s(time.monotonic())
        while delay_s == math.inf:
            await asyncio.sleep(_RETRANSMISSION_INTERVAL_S)
            delay_s = self.draw_round_trip_s(time.monotonic())
        delay_s += self.sum_faults(self.table.extra_delays_s, server_row)
        if delay_s:
            await asyncio.sleep(delay_s)

    def _is_request_held(self, server_row: int, *, uses_datagrams: bool) -> bool:
        if self.table.is_link_cut(self.row, server_row):
            return True
        columns = [self.table.request_drop_counts, self.table.stall_counts]
        if uses_datagrams:
            columns.append(self.table.datagram_drop_counts)
        return any(self.sum_faults(column, server_row) for column in columns)

    async def _wait_for_reply(self, server_row: int) -> None:
        if self.sum_faults(self.table.drop_counts, server_row):
            await asyncio.Future()  # The caller's timeout cancels it.
        await wait_until_linked(self.table, self.row, server_row)


class _DelayedDatagram(Struct, gc=False):
    """One small object, where `functools.partial` takes four. All are out of the cache when the delay ends."""

    channel: "SimulatedChannel"
    plaintext: bytes
    address_number: int

    def __call__(self) -> None:
        self.channel.transmit_message(self.plaintext, self.address_number)


class SimulatedChannel:
    """Each datagram reads three cells of the fault table, and the others only while one of its ends has a fault."""

    __slots__ = ("_call_at", "_network", "_on_message", "inner_channel", "server_row")
    inner_channel: MovableChannel

    def __init__(
        self, network: SimulatedNetwork, server_row: int, call_at: CallAt, on_message: Callable[[bytes], None]
    ) -> None:
        self._network = network
        self.server_row = server_row
        self._call_at = call_at
        self._on_message = on_message

    def send_message(self, plaintext: bytes) -> None:
        network = self._network
        now_s = network.get_time_s()
        delay_s = network.draw_round_trip_s(now_s)
        self._follow_address()
        if self._has_fault():
            delay_s += network.sum_faults(network.table.extra_delays_s, self.server_row)
            delay_s += network.queue_bytes(
                self.server_row, len(plaintext), is_request=True, max_delay_s=_MAX_DATAGRAM_QUEUE_S
            )
        elif delay_s <= network.max_advance_s:
            self.inner_channel.send_early(plaintext, now_s + delay_s)
            return
        address_number = self.inner_channel.address_number
        if not delay_s:
            self.transmit_message(plaintext, address_number)
        elif delay_s < math.inf:
            self._call_at(now_s + delay_s, _DelayedDatagram(self, plaintext, address_number))

    def deliver_message(self, plaintext: bytes) -> None:
        network = self._network
        if self._follow_address():
            return
        if not (self._has_fault() and network.is_datagram_lost(self.server_row, network.table.drop_counts)):
            self._on_message(plaintext)

    def close(self) -> None:
        """What the device has sent is on its way, although the simulation still holds it."""
        self._on_message = lambda plaintext: None
        self._call_at(time.monotonic() + _MAX_DATAGRAM_QUEUE_S, self.inner_channel.close)

    def transmit_message(self, plaintext: bytes, address_number: int) -> None:
        self._follow_address()
        if address_number != self.inner_channel.address_number:  # its reply would go to the earlier address
            return
        if self._has_fault():
            network = self._network
            if network.is_datagram_lost(self.server_row, network.table.request_drop_counts):
                return
            if network.sum_faults(network.table.stall_counts, self.server_row):
                retry = _DelayedDatagram(self, plaintext, address_number)
                self._call_at(time.monotonic() + _STALL_POLL_INTERVAL_S, retry)
                return
        self.inner_channel.send_message(plaintext)

    def _has_fault(self) -> bool:
        counts = self._network.table.link_fault_counts
        return bool(counts[self._network.row] or counts[self.server_row])

    def _follow_address(self) -> bool:
        """Return whether the device's address has changed since the last call."""
        address_number = int(self._network.table.address_numbers[self._network.row])
        if address_number == self.inner_channel.address_number:
            return False
        self.inner_channel.change_address(address_number)
        return True
