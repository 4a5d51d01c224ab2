import asyncio
import time

import aiohttp
import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.configuration.endpoints import LOOPBACK_HOST
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method
from dpsplit.simulation.fault_table import FaultTable
from dpsplit.simulation.network import SimulatedNetwork, build_uniform_link
from dpsplit.simulation.placement import Placement
from dpsplit.simulation.rendezvous import HostGroup, RemoteRendezvous, derive_cipher, serve_rendezvous
from dpsplit.simulation.scenario import NetworkSettings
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
    latency = build_uniform_link(NetworkSettings(round_trip_ms=ROUND_TRIP_MS))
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
    async with serve_rendezvous(LOOPBACK_HOST, port, cipher) as rendezvous, aiohttp.ClientSession() as session:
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
