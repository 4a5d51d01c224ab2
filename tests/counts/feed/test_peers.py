"""Two feed services, each of which has missed something that the other has."""

import asyncio
import contextlib
import sqlite3
import time

import msgspec
import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.feed import catch_up, count_records, database
from dpsplit.counts.feed.server import run_feed_service
from dpsplit.counts.maintenance.backup import read_count_pages
from dpsplit.counts.queries.counts import fetch_counts
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol.count_messages import ReadReportsRequest
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.network import Network
from dpsplit.transport.rpc_client import retry_unavailable
from tests.counts.feed.test_lost_disks import SERVICE_NAMES, count_crossings_at, count_walk, replace_disk
from tests.support.control_room import ControlRoom, poll_until, run_in_background
from tests.support.feed import WALK, ScriptedWorker
from tests.support.open_bugs import OpenBugError, expect_open_bug


class CutNetwork(Network):
    """Fails the calls to the servers in `cut_names`, and holds those to the servers in `held_names`."""

    def __init__(self, *cut_names):
        self.cut_names, self.held_names = set(cut_names), set()

    async def exchange(self, endpoint, method_name, request, send):
        while endpoint.name in self.held_names:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        if endpoint.name in self.cut_names:
            raise ConnectionRefusedError("the link is cut")
        return await send()


@pytest.fixture
async def room(tmp_path):
    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        yield room


@contextlib.asynccontextmanager
async def run_first_service(room, network):
    """Replace the first service by one in this process, whose calls pass through `network`."""
    await room.kill_server()
    async with run_in_background(run_feed_service(room.build_runtime(Role.FEED, network=network))):
        await poll_until(lambda: fetch_first_problem(room), lambda problem: problem is None)
        yield


async def fetch_first_problem(room):
    endpoint = room.configuration.feed_services[0]
    try:
        return (await room.monitor.client.call_method(endpoint, GET_HEALTH, Empty(), timeout_s=10)).problem
    except UnavailableError as error:
        return str(error)


def build_backlog_wrapper(service_names):
    """The edge tells the services in `service_names` that reports remain, and supplies none."""

    def wrap_handler(handler):
        async def handle_call(caller, request):
            response = await handler(caller, request)
            if caller.name in service_names and isinstance(request, ReadReportsRequest):
                await asyncio.sleep(0.1)
                return msgspec.structs.replace(response, reports=[], remaining_count=1)
            return response

        return handle_call

    return wrap_handler


@pytest.mark.parametrize("max_queried_edge_count", [0, 16])
async def test_a_query_waits_for_the_peer_although_every_edge_answers(room, monkeypatch, max_queried_edge_count):
    monkeypatch.setattr(catch_up, "_MAX_QUERIED_EDGE_COUNT", max_queried_edge_count)
    network = CutNetwork()
    async with run_first_service(room, network), room.run_scripted_edge(), room.run_scripted_edge("edge-1"):
        await asyncio.sleep(1)
        events, network.held_names = [], {"second"}
        asyncio.get_running_loop().call_later(1, lambda: (events.append("peer"), network.held_names.clear()))
        await retry_unavailable(lambda: count_crossings_at(room, room.configuration.feed_services[0]))
        assert events == ["peer"]


async def test_a_service_with_many_edges_lets_them_hold_its_polls_and_never_answers_below_its_peer(room, monkeypatch):
    monkeypatch.setattr(catch_up, "_MAX_QUERIED_EDGE_COUNT", 0)
    first, second = room.configuration.feed_services
    held_report_counts = []

    def wrap_handler(handler):
        async def handle_call(caller, request):
            response = await handler(caller, request)
            if request.max_wait_s:
                held_report_counts.append(len(response.reports))
                await asyncio.sleep(0.3)  # so that the peer has each report first
            return response

        return handle_call

    async with (
        run_first_service(room, CutNetwork()),
        room.run_scripted_edge(wrap_handler=wrap_handler) as worker,
        room.run_scripted_edge("edge-1"),
    ):
        expected_count = 0
        while expected_count < 3 or not any(held_report_counts):
            expected_count += 1
            assert expected_count < 30
            worker.add_frames(WALK)
            await poll_until(lambda: retry_unavailable(lambda: count_crossings_at(room, second)), expected_count.__eq__)
            assert await retry_unavailable(lambda: count_crossings_at(room, first)) == expected_count


async def test_a_service_with_many_edges_answers_while_its_poll_of_one_hangs(room, monkeypatch):
    monkeypatch.setattr(catch_up, "_MAX_QUERIED_EDGE_COUNT", 0)
    monkeypatch.setattr(catch_up, "_POLL_LIMITS", (2**16, 600))
    first, second = room.configuration.feed_services
    is_poll_held = asyncio.Event()
    answered_callers = []

    def wrap_handler(handler):
        async def handle_call(caller, request):
            if caller.name == first.name and first.name in answered_callers:
                is_poll_held.set()
                await asyncio.Event().wait()
            response = await handler(caller, request)
            answered_callers.append(caller.name)
            return msgspec.structs.replace(response, reports=[], remaining_count=0)

        return handle_call

    async with (
        run_first_service(room, CutNetwork()),
        room.run_scripted_edge() as worker,
        room.run_scripted_edge("edge-1", ScriptedWorker(("other",)), has_layout=False, wrap_handler=wrap_handler),
    ):
        await is_poll_held.wait()
        await asyncio.sleep(2)  # after which that poll is overdue
        for expected_count in 1, 2:
            worker.add_frames(WALK)
            await poll_until(lambda: retry_unavailable(lambda: count_crossings_at(room, second)), expected_count.__eq__)
            assert await retry_unavailable(lambda: count_crossings_at(room, first)) == expected_count


async def test_a_service_with_many_edges_waits_for_a_late_one_whose_counts_its_peer_has_lost(room, monkeypatch):
    monkeypatch.setattr(catch_up, "_MAX_QUERIED_EDGE_COUNT", 0)
    monkeypatch.setattr(catch_up, "_POLL_LIMITS", (2**16, 600))
    first, second = room.configuration.feed_services
    network = CutNetwork()
    backlogged_names = set()
    is_poll_held = asyncio.Event()
    can_answer = asyncio.Event()
    can_answer.set()

    def wrap_handler(handler):
        async def handle_call(caller, request):
            if caller.name == first.name and not can_answer.is_set():
                is_poll_held.set()
                await can_answer.wait()
            return await handler(caller, request)

        return build_backlog_wrapper(backlogged_names)(handle_call)

    async with run_first_service(room, network), room.run_scripted_edge(wrap_handler=wrap_handler) as worker:
        assert await count_walk(room, worker) == 1
        await poll_until(lambda: retry_unavailable(lambda: count_crossings_at(room, first)))
        network.held_names = {second.name}
        can_answer.clear()
        await is_poll_held.wait()
        worker.add_frames(WALK)
        await poll_until(lambda: retry_unavailable(lambda: count_crossings_at(room, second)), (2).__eq__)
        await replace_disk(room, second.name)
        backlogged_names.add(second.name)
        await room.start_server(name=second.name)
        network.held_names.clear()
        await asyncio.sleep(2)  # in which the first service reads its restarted peer
        asyncio.get_running_loop().call_later(2, can_answer.set)
        assert await retry_unavailable(lambda: count_crossings_at(room, first)) == 2


async def test_a_client_completes_the_answers_of_a_service_that_reaches_neither_one_edge_nor_its_peer(
    room, monkeypatch
):
    for name in ("_FAILOVER_DELAY_S", "_MERGE_DELAY_S"):  # so that no hedge supplies the second service's answer
        monkeypatch.setattr(f"dpsplit.counts.clients.feed_client.{name}", 60, raising=False)
    second = room.configuration.feed_services[1]
    async with (
        room.run_scripted_edge("edge-1", ScriptedWorker(("other",)), has_layout=False),
        run_first_service(room, CutNetwork("edge-0", "second")),
        room.run_scripted_edge(network=CutNetwork("feed")) as worker,
    ):
        worker.add_frames(WALK)
        await poll_until(lambda: count_crossings_at(room, second))
        room.monitor = room.build_runtime(Role.MONITOR, network=CutNetwork("second"))
        await retry_unavailable(room.count_crossings)  # the client now prefers the first service
        room.monitor.client._network.cut_names.clear()
        assert await room.count_crossings() == 1


async def test_two_services_add_the_parts_of_a_minute_from_edges_that_are_gone(room):
    first, second = room.configuration.feed_services
    await asyncio.sleep(max(0, 30 - -time.time() % 60) and -time.time() % 60)
    await room.kill_server()
    async with room.run_scripted_edge() as worker:
        await count_walk(room, worker)
    await room.kill_server(name="second")
    await room.start_server()
    async with room.run_scripted_edge("edge-1", ScriptedWorker(sequence=5000)) as worker:
        worker.add_frames(WALK)
        await poll_until(lambda: count_crossings_at(room, first))
    await room.start_server(name="second")
    for service in (second, first):
        await poll_until(lambda item=service: retry_unavailable(lambda: count_crossings_at(room, item)), (2).__eq__, 20)


async def test_services_that_all_read_a_backlog_answer_together_with_every_returned_count(room):
    second, delayed_names = room.configuration.feed_services[1], set()
    async with room.run_scripted_edge(wrap_handler=build_backlog_wrapper(delayed_names)) as worker:
        await count_walk(room, worker)
        delayed_names.add("feed")
        worker.add_frames(WALK)
        await poll_until(lambda: count_crossings_at(room, second), lambda count: count == 2)
        delayed_names.add("second")
        assert await room.count_crossings() == 2
        (page,) = [page async for page in fetch_counts(room.monitor, messages.CountsRequest([0, 2**30]))]
        assert page.series[0].values == [2]


@pytest.mark.xfail(
    reason="bug 226: no service answers until it has read its backlog after a start", raises=OpenBugError
)
async def test_services_that_all_start_with_a_backlog_answer(room):
    delayed_names = set()
    async with room.run_scripted_edge(wrap_handler=build_backlog_wrapper(delayed_names)) as worker:
        await count_walk(room, worker)
        delayed_names.update(SERVICE_NAMES)
        for name in SERVICE_NAMES:
            await room.kill_server(name=name)
        for name in SERVICE_NAMES:
            await room.start_server(name=name)
        try:
            outcome = await room.count_crossings()
        except UnavailableError as error:
            outcome = str(error)
    assert outcome == 1 or "catching up after its start" in outcome
    with expect_open_bug():
        assert outcome == 1


async def test_a_service_lists_the_cameras_of_an_edge_that_only_its_peer_hears(room):
    async def fetch_state():
        request, first = messages.CamerasRequest(["camera"]), room.configuration.feed_services[0]
        worker.add_frames(WALK[-1:])
        return (
            (await room.monitor.client.call_method(first, messages.LIST_CAMERAS, request, timeout_s=30))
            .cameras[0]
            .state
        )

    async with room.run_scripted_edge(network=CutNetwork("feed")) as worker:
        await poll_until(fetch_state, "offloading".__eq__, 30)


async def test_queries_and_backups_leave_a_service_with_a_damaged_row(room):
    async with room.run_scripted_edge() as worker:
        await count_walk(room, worker)
        await poll_until(lambda: count_crossings_at(room, room.configuration.feed_services[1]))
    await room.kill_server()
    with contextlib.closing(
        sqlite3.connect(room.directory / "data" / "feed" / "feed" / database.FILE_NAME)
    ) as connection:
        connection.execute("INSERT INTO archived_counts SELECT hour, layout_id, x'789c00' FROM coverage, layouts")
        connection.commit()
    await room.start_server()
    with pytest.raises(UnavailableError, match="database is damaged"):
        await count_crossings_at(room, room.configuration.feed_services[0])
    assert "database is damaged" in await fetch_first_problem(room)
    assert await room.count_crossings() == 1
    pages = [page async for page in read_count_pages(room.operator)]
    records = count_records.decompress_records([(0, camera.records) for page in pages for camera in page.cameras])
    assert records["total"][records["series"] == 1].tolist() == [1]


async def test_a_query_ends_the_pause_that_follows_a_slow_copy(room, monkeypatch):
    monkeypatch.setattr("dpsplit.counts.feed.catch_up._COPY_PAUSE_FACTOR", 1e9)
    async with run_first_service(room, CutNetwork()), room.run_scripted_edge() as worker:
        await count_walk(room, worker)
        await room.kill_server(name="second")
        assert await retry_unavailable(lambda: count_crossings_at(room, room.configuration.feed_services[0])) == 1
