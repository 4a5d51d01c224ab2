import asyncio
import math
import time
import types
from unittest import mock

import aiohttp
import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.configuration.endpoints import LOOPBACK_HOST, EdgeEndpoint
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.fleet import Fleet
from dpsplit.tools.simulation.injector import Injector
from dpsplit.tools.simulation.layout import assign_rows
from dpsplit.tools.simulation.link_delay import LinkDelay
from dpsplit.tools.simulation.network import SimulatedNetwork
from dpsplit.tools.simulation.placement import Placement
from dpsplit.tools.simulation.rendezvous import HostGroup, RemoteRendezvous, derive_cipher, serve_rendezvous
from dpsplit.tools.simulation.scenario import NetworkSettings, Scenario
from dpsplit.transport.rpc_server import serve_methods
from tests.support.deployment import wait_until

SERVER_ROW, DEVICE_ROW = 0, 1
PING = Method("ping", Empty, Empty, [Role.DEVICE])
ROUND_TRIP_MS = 50


@pytest.fixture
async def link(deployment, tmp_path):
    """Yield the runner's fault table, a function that calls a server, and the requests that the server received."""
    table, requests = FaultTable.create(tmp_path / "table", [Role.ACCOUNTANT, Role.DEVICE]), []
    server = deployment.build_runtime(Role.ACCOUNTANT)
    latency = LinkDelay(NetworkSettings(round_trip_ms=ROUND_TRIP_MS)).draw_round_trip_s
    network = SimulatedNetwork(FaultTable(tmp_path / "table"), DEVICE_ROW, {server.name: SERVER_ROW}, latency)
    device = deployment.build_runtime(Role.DEVICE, "camera", network=network)

    async def handle_ping(caller, request):
        requests.append(request)
        return request

    async with serve_methods(server, {PING: handle_ping}):
        yield (
            table,
            lambda timeout_s: device.client.call_method(server.endpoint, PING, Empty(), timeout_s=timeout_s),
            requests,
        )


async def test_call_takes_the_round_trip(link):
    _, call_server, _ = link
    await call_server(60)
    started_s = time.monotonic()
    await call_server(60)
    assert time.monotonic() - started_s >= ROUND_TRIP_MS / 1000


@pytest.mark.parametrize("row", [SERVER_ROW, DEVICE_ROW])
async def test_partition_is_silent_until_it_ends(link, row):
    table, call_server, requests = link
    table.partition_counts[row] += 1
    with pytest.raises(UnavailableError, match="no answer"):
        await call_server(0.5)
    assert not requests
    table.partition_counts[row] -= 1
    assert await call_server(60) == Empty()


@pytest.mark.parametrize("row", [SERVER_ROW, DEVICE_ROW])
async def test_request_takes_effect_while_replies_are_dropped(link, row):
    table, call_server, requests = link
    table.drop_counts[row] += 1
    call = asyncio.create_task(call_server(60))
    await wait_until(lambda: requests)
    assert not (await asyncio.wait([call], timeout=0.5))[0]
    call.cancel()


@pytest.mark.parametrize("row", [SERVER_ROW, DEVICE_ROW])
async def test_dropped_request_does_not_arrive_and_dropped_datagrams_spare_calls(link, row):
    table, call_server, requests = link
    table.request_drop_counts[row] = table.datagram_drop_counts[row] = 1
    with pytest.raises(UnavailableError, match="no answer"):
        await call_server(0.5)
    assert not requests
    table.request_drop_counts[row] = 0
    assert await call_server(60) == Empty()


async def test_slow_link_delays_both_directions_by_their_size(link):
    table, call_server, _ = link
    table.byte_durations_s[DEVICE_ROW], started_s = 0.3, time.monotonic()
    await call_server(60)  # an empty message has one byte
    assert time.monotonic() - started_s >= 0.6


def test_partition_from_one_role_cuts_only_its_links(tmp_path):
    table = FaultTable.create(tmp_path / "table", [Role.EDGE, Role.COORDINATOR, Role.DEVICE, Role.EDGE])
    table.get_partition_counts(Role.COORDINATOR)[0] += 1
    assert [(row, peer) for row in range(4) for peer in range(4) if table.is_link_cut(row, peer)] == [(0, 1), (1, 0)]


def test_wall_clock_is_negative_before_the_start_and_follows_skew(tmp_path):
    table = FaultTable.create(tmp_path / "table", [Role.ACCOUNTANT, Role.DEVICE])
    assert table.get_wall_time_s(0, 100) < 0
    table.header.start_monotonic_s = time.monotonic() - 500
    table.clock_offsets_s[1] += 30
    assert (table.get_wall_time_s(0, 100), table.get_wall_time_s(1, 100)) == (100, 130)
    assert table.get_time_s() >= 500


async def test_hosts_share_values_only_with_the_same_secret_and_scenario():
    port, cipher, addresses = next(generate_free_ports()), derive_cipher("secret", b"scenario"), ("first", "second")
    async with serve_rendezvous(LOOPBACK_HOST, port, cipher, print) as rendezvous, aiohttp.ClientSession() as session:
        first = HostGroup(rendezvous, Placement(addresses, host_index=0))
        second = HostGroup(RemoteRendezvous(session, LOOPBACK_HOST, port, cipher), Placement(addresses, host_index=1))
        values = await asyncio.gather(*(host.broadcast_value("topic", lambda: b"value") for host in (second, first)))
        assert values == [b"value", b"value"]
        await asyncio.gather(first.synchronize_hosts("stage"), second.synchronize_hosts("stage"))
        for other_cipher in (derive_cipher("other", b"scenario"), derive_cipher("secret", b"other")):
            other = HostGroup(RemoteRendezvous(session, LOOPBACK_HOST, port, other_cipher), Placement(addresses))
            with pytest.raises(InvalidInputError, match="another secret, scenario"):
                await other.put_value("topic", 0, b"forged")
        assert await first.wait_for_value("topic") == b"value"


@pytest.fixture
def datagram_link(tmp_path):
    """Return a channel whose timers the test runs, and the channel beneath it."""
    table = FaultTable.create(tmp_path / "table", [Role.EDGE, Role.DEVICE])
    table.link_fault_counts[DEVICE_ROW] = 1
    link = types.SimpleNamespace(table=table, timers=[], inner=mock.Mock(address_number=0), round_trip_s=0.05)
    link.inner.change_address.side_effect = lambda number: setattr(link.inner, "address_number", number)
    network = SimulatedNetwork(
        table,
        DEVICE_ROW,
        {"edge": SERVER_ROW},
        lambda now_s: link.round_trip_s,
        lambda time_s, callback: link.timers.append((time_s, callback)),
        lambda *_: link.inner,
    )
    link.channel = network.open_channel(EdgeEndpoint(name="edge", port=1), None, None, None)
    return link


def test_datagram_waits_for_the_delay_and_the_stall(datagram_link):
    link = datagram_link
    link.table.extra_delays_s[DEVICE_ROW] = 1
    link.table.stall_counts[DEVICE_ROW] = 1
    start_s = time.monotonic()
    link.channel.send_message(b"a")
    due_s, callback = link.timers.pop()
    assert start_s <= due_s - 1.05 <= time.monotonic()
    callback()
    link.inner.send_message.assert_not_called()
    link.table.stall_counts[DEVICE_ROW] = 0
    link.timers.pop()[1]()
    link.inner.send_message.assert_called_once_with(b"a")


def test_address_change_and_traced_loss_drop_datagrams(datagram_link):
    link = datagram_link
    link.channel.send_message(b"in flight")
    link.table.address_numbers[DEVICE_ROW] = 1
    link.channel.send_message(b"new")
    link.round_trip_s = math.inf
    link.channel.send_message(b"lost")
    for _, callback in link.timers:
        callback()
    assert link.inner.mock_calls == [mock.call.change_address(1), mock.call.send_message(b"new")]


async def test_targets_return_evenly_over_the_ramp(deployment, tmp_path):
    fault = {
        "at_s": 0,
        "action": "partition",
        "role": "device",
        "district": 0,
        "fraction": 1,
        "duration_s": 2,
        "ramp_s": 8,
    }
    scenario = Scenario.model_validate(
        {"seed": 1, "duration_s": 20, "cluster": {"edge_count": 1}, "fleet": {"device_count": 4}, "faults": [fault]}
    )
    fleet = Fleet(scenario)
    table = FaultTable.create(tmp_path / "table", [role for role, _ in assign_rows(deployment.configuration, fleet)])
    injector = Injector(scenario, deployment.configuration, fleet, table, {}, None, None, tmp_path, [], lambda _: None)
    injector._sleep_until = mock.AsyncMock()
    await injector.run_faults()
    assert sorted(call.args[0] for call in injector._sleep_until.mock_calls) == [0, 4, 6, 8, 10]
