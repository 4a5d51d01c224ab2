"""F2: a count that a query has returned outlives the loss or rollback of a disk."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time

import msgspec
import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.clients.feed_client import call_any_service, call_feed_service
from dpsplit.counts.feed import database
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.counts.reporting.edge_feed import EdgeFeed
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol.count_messages import ReadReportsRequest
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.rpc_client import retry_unavailable
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.runtime import Runtime
from tests.support.control_room import ControlRoom, poll_until, run_in_background
from tests.support.deployment import wait_until
from tests.support.feed import LAYOUT, WALK, ScriptedWorker
from tests.support.releases import SECOND_RELEASE_COMMIT, extract_release

SERVICE_NAMES = ("feed", "second")
# Release 0.2 stores three hours, of which the last is not archived, and prints its own answer to a query.
OLD_PROGRAM = """
import sys, time, msgspec
from pathlib import Path
from dpsplit.feed import database
from dpsplit.feed.count_queries import query_counts
from dpsplit.protocol.camera_layout import CameraLayout, Line
from dpsplit.protocol.control_room_messages import ChangeRequest, CountsRequest
from dpsplit.protocol.feed_messages import Occupancy
from dpsplit.protocol.identity import Identity, Role
from tests.feed import test_state
from tests.support.feed import LAYOUT

test_state.START_MINUTE = start = int(time.time() // 3600 - 5) * 60
database.create_database(path := Path(sys.argv[1]))
with database.open_writer(path) as connection:
    service = test_state.Service(connection)
    service.set_layout(CameraLayout((Line("earlier", ((0, 0), (1, 1))),)))
    for index in range(6):
        service.report_interval(index, version=1 + index % 2, occupancies=[Occupancy(0, 1, 70, 4)] * (index > 0))
        service.advance_time(1795 * (index < 5))
        service.set_layout(LAYOUT)
    service.report_interval(view_state="moved")
    with service.state.run_transaction() as now_s:
        request = ChangeRequest({"other": CameraLayout(zones=LAYOUT.zones)}, reason="survey")
        service.state.change_cameras(Identity(Role.OPERATOR, "ana", b""), request, (), now_s)
    assert all(connection.execute(f"SELECT 1 FROM {name}_counts").fetchone() for name in ("recent", "archived"))
    request = CountsRequest(list(range(start, start + 240, 10)))
    print(msgspec.json.encode([request, query_counts(connection, request).series]).decode())
"""


async def count_walk(room, worker):
    """Add one crossing, and return the number that a query then returns."""
    expected_count = await room.count_crossings() + 1
    worker.add_frames(WALK)
    return await poll_until(room.count_crossings, lambda count: count == expected_count)


async def count_crossings_at(room, endpoint):
    request = messages.CountsRequest([0, 2**30], "camera")
    response = await room.monitor.client.call_method(endpoint, messages.QUERY_COUNTS, request, timeout_s=30)
    return sum(series.values[0] or 0 for series in response.series if series.kind == "line")


async def list_accountant_restarts(room, service_index=0):
    endpoint = room.configuration.feed_services[service_index]
    incidents = await room.monitor.client.call_method(endpoint, messages.LIST_INCIDENTS, messages.IncidentsRequest())
    return [(item.start_s, item.end_s) for item in incidents if (item.role, item.kind) == ("accountant", "restart")]


async def restart_accountant(room):
    """Return the first service's list of restarts. It sees one only if it has polled the previous process."""
    name = room.configuration.accountants[0].name
    while not (restarts := await list_accountant_restarts(room)):
        await room.kill_server(Role.ACCOUNTANT, name)
        await room.start_server(Role.ACCOUNTANT, name)
        with contextlib.suppress(AssertionError):
            await poll_until(lambda: list_accountant_restarts(room), timeout_s=15)
    return restarts


async def copy_disk(room, name):
    await room.kill_server(name=name)
    shutil.copytree(room.directory / "data" / "feed" / name, copy := room.directory / "copy")
    await room.start_server(name=name)
    return copy


async def replace_disk(room, name, copy=None):
    await room.kill_server(name=name)
    shutil.rmtree(directory := room.directory / "data" / "feed" / name)
    if copy:
        copy.rename(directory)


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_the_only_service_recovers_from_a_restarted_edge_before_it_answers(room, is_rolled_back):
    async with room.run_scripted_edge() as worker:
        await count_walk(room, worker)
        copy = await copy_disk(room, "feed")
        assert await count_walk(room, worker) == 2
    await replace_disk(room, "feed", copy if is_rolled_back else None)
    async with room.run_scripted_edge(worker=ScriptedWorker(sequence=5000)) as worker:  # with the lines on its disk
        worker.add_frames(WALK)
        await room.start_server()
        assert await room.count_crossings() >= 2
        await poll_until(room.count_crossings, lambda count: count == 3)
        assert await room.call_method(messages.GET_LAYOUTS, messages.LayoutsRequest()) == {"camera": LAYOUT}


async def test_the_time_of_an_unreachable_edge_is_missing_until_it_returns(room):
    async with room.run_scripted_edge() as worker:
        await count_walk(room, worker)
    await replace_disk(room, "feed")
    await room.start_server()
    rows = (await room.run_command("counts", "--since", "1h", "--json"))["rows"]
    assert all(row["count"] is None and not row["observed_s"] for row in rows)
    async with room.run_scripted_edge():
        await poll_until(room.count_crossings, lambda count: count == 1)


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_two_services_answer_throughout_and_recover_from_each_other(tmp_path, is_rolled_back):
    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        async with room.run_scripted_edge() as worker:
            await count_walk(room, worker)
            copy = await copy_disk(room, "feed")
            await count_walk(room, worker)
            await replace_disk(room, "feed", copy if is_rolled_back else None)
            assert await room.count_crossings() == 2 and await count_walk(room, worker) == 3
        await room.start_server()  # while the edge is down, so only the peer has the counts
        assert await count_crossings_at(room, room.configuration.feed_services[0]) == 3
        await room.kill_server(name="second")
        async with room.run_scripted_edge(worker=ScriptedWorker(sequence=5000)) as worker:
            assert await count_walk(room, worker) == 4  # the edge's reports and the peer's copy do not add up


async def test_a_service_that_lacks_an_edge_s_reports_never_answers_below_its_peer(tmp_path):
    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        first, second = room.configuration.feed_services
        await room.kill_server()
        async with room.run_scripted_edge() as worker:
            for _ in range(3):
                await count_walk(room, worker)
        await room.start_server()
        # Within one minute, the first service has only this edge's crossings, and a copy of the peer's sum.
        async with room.run_scripted_edge("edge-1", ScriptedWorker(sequence=5000)) as worker:
            for expected_count in range(4, 10):
                worker.add_frames(WALK)
                await poll_until(lambda: count_crossings_at(room, second), expected_count.__eq__)
                assert await count_crossings_at(room, first) == expected_count


async def test_a_service_that_restarts_after_a_copy_of_an_open_minute_copies_it_again(tmp_path):
    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        first, second = room.configuration.feed_services
        await room.kill_server()
        async with room.run_scripted_edge("edge-1", ScriptedWorker(sequence=5000)) as other_worker:
            async with room.run_scripted_edge() as worker:
                await count_walk(room, worker)
            await room.start_server()
            await poll_until(lambda: count_crossings_at(room, first))
            await room.kill_server()
            other_worker.add_frames(WALK)
            await poll_until(lambda: count_crossings_at(room, second), lambda count: count == 2)
            await room.start_server()
            assert await count_crossings_at(room, first) == 2


async def test_a_service_that_a_hung_edge_does_not_answer_never_answers_below_its_peer(tmp_path):
    is_hung = False

    def wrap_handler(handler):
        async def handle_call(caller, request):
            if is_hung and caller.name == "feed":
                await asyncio.sleep(10)
            return await handler(caller, request)

        return handle_call

    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        first, second = room.configuration.feed_services
        async with room.run_scripted_edge(wrap_handler=wrap_handler) as worker:
            worker.add_frames(WALK)
            await poll_until(lambda: count_crossings_at(room, first))
            is_hung = True
            worker.add_frames(WALK)
            await poll_until(lambda: count_crossings_at(room, second), lambda count: count == 2)
            assert await count_crossings_at(room, first) == 2


async def test_a_service_refuses_a_query_while_a_backlog_keeps_it_behind_its_peer(tmp_path):
    """The edge tells the first service that reports remain, and supplies none. Later, the peer is killed."""
    has_backlog = False

    def wrap_handler(handler):
        async def handle_call(caller, request):
            response = await handler(caller, request)
            if has_backlog and caller.name == "feed" and isinstance(request, ReadReportsRequest):
                await asyncio.sleep(0.1)
                return msgspec.structs.replace(response, reports=[], remaining_count=1)
            return response

        return handle_call

    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        first, second = room.configuration.feed_services
        async with room.run_scripted_edge(wrap_handler=wrap_handler) as worker:
            worker.add_frames(WALK)
            await poll_until(lambda: count_crossings_at(room, first))
            has_backlog = True
            worker.add_frames(WALK)
            await poll_until(lambda: count_crossings_at(room, second), lambda count: count == 2)
            with pytest.raises(UnavailableError, match="another service may have returned"):
                await count_crossings_at(room, first)
            assert await room.count_crossings() == 2
            await room.kill_server(name="second")
            with pytest.raises(UnavailableError, match="another service may have returned"):
                await count_crossings_at(room, first)
            has_backlog = False
            assert await count_crossings_at(room, first) == 2


async def test_both_services_answer_while_an_edge_replies_just_within_the_timeout(tmp_path):
    delay_s = 0

    def wrap_handler(handler):
        async def handle_call(caller, request):
            response = await handler(caller, request)
            await asyncio.sleep(delay_s)
            return response

        return handle_call

    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        async with room.run_scripted_edge(wrap_handler=wrap_handler) as worker:
            await count_walk(room, worker)
            delay_s = 2.4
            for _ in range(3):
                await asyncio.sleep(0.5)
                queries = (count_crossings_at(room, service) for service in room.configuration.feed_services)
                assert await asyncio.gather(*queries) == [1, 1]


async def test_a_client_leaves_a_service_that_reaches_neither_an_edge_nor_its_peer(tmp_path):
    is_cut = False

    def wrap_handler(handler):
        async def handle_call(caller, request):
            if is_cut and caller.name == "feed":
                raise UnavailableError("the link is cut")
            return await handler(caller, request)

        return handle_call

    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        first, second = room.configuration.feed_services
        async with room.run_scripted_edge(wrap_handler=wrap_handler) as worker:
            await room.kill_server()
            is_cut = True
            worker.add_frames(WALK)
            await poll_until(lambda: count_crossings_at(room, second))
            path = tmp_path / "dpsplit.toml"
            path.write_text(path.read_text().replace(f"port = {second.port}", f"port = {second.page_port}"))
            await room.start_server()
            with pytest.raises(UnavailableError, match="reaches no edge and no other service"):
                await count_crossings_at(room, first)
            runtime = Runtime(room.configuration, Role.MONITOR, "monitor")
            service, _ = await call_any_service(runtime, messages.QUERY_COUNTS, messages.CountsRequest([0, 2**30]))
            await runtime.client.close()
            assert service == second
            is_cut = False
            assert await retry_unavailable(lambda: count_crossings_at(room, first)) == 1


async def test_clients_leave_a_hung_service_with_their_sign_in_and_its_hang_is_listed(tmp_path):
    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        link = await call_feed_service(room.operator, messages.ISSUE_TOKEN, Empty())
        session = await room.call_method(messages.SIGN_IN, messages.SignInRequest(link.token, "x" * 32))
        os.kill(process_id := room.launcher.processes[Role.FEED, "feed"].process_id, signal.SIGSTOP)
        try:
            async with room.run_scripted_edge() as worker:
                assert await count_walk(room, worker) == 1
            change = messages.ChangeRequest({"camera": messages.CameraLayout()}, token=session.token)
            assert await room.call_method(messages.CHANGE_CAMERAS, change) == ["camera"]
            await asyncio.sleep(5)
        finally:
            os.kill(process_id, signal.SIGCONT)
        await room.kill_server(name="second")
        assert (await room.run_command("lines", "export", "--json"))["cameras"] == {}
        await poll_until(
            lambda: room.call_method(messages.LIST_INCIDENTS, messages.IncidentsRequest()),
            lambda items: any((item.name, item.kind) == ("feed", "outage") and item.end_s for item in items),
        )


@pytest.mark.parametrize("is_service_running", [False, True])
async def test_one_backup_restores_counts_and_lines_after_every_disk_is_lost(tmp_path, is_service_running):
    roles = (Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.FEED)
    async with ControlRoom(tmp_path).run_servers(roles) as room:
        await room.enroll_devices("camera")
        async with room.run_scripted_edge() as worker:
            await count_walk(room, worker)
        restarts = await restart_accountant(room)
        link = await call_feed_service(room.operator, messages.ISSUE_TOKEN, Empty())
        if not is_service_running:
            await room.kill_server()
        await room.run_command("backup", "all.backup")
        for role, name in list(room.launcher.processes):
            await room.kill_server(role, name)
        for role in ("store", "feed", "edge"):
            shutil.rmtree(tmp_path / "data" / role)
        if is_service_running:
            await room.start_server()
        await room.run_command("restore", "all.backup")
        await room.launcher.start_servers(room.configuration, lambda role, _: role in roles[: 4 - is_service_running])
        assert await room.run_command("feed", "restore", "all.backup", "--json") == {"merged_into": "feed"}
        assert await room.count_crossings() == 1 and await list_accountant_restarts(room) == restarts
        assert await room.call_method(messages.GET_LAYOUTS, messages.LayoutsRequest()) == {"camera": LAYOUT}
        with pytest.raises(Exception, match="has expired"):
            await room.call_method(messages.SIGN_IN, messages.SignInRequest(link.token, "x" * 32))


async def test_a_service_copies_the_incidents_of_its_absence_once(tmp_path):
    async with ControlRoom(tmp_path, service_names=SERVICE_NAMES).run_servers() as room:
        await replace_disk(room, "second")
        restarts = await restart_accountant(room)
        await room.start_server(name="second")
        assert await poll_until(lambda: list_accountant_restarts(room, 1)) == restarts
        assert await list_accountant_restarts(room) == restarts


@pytest.mark.parametrize("is_service_running", [False, True])
async def test_lines_that_were_changed_after_the_backup_outlast_its_restore(tmp_path, is_service_running):
    roles = (Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.FEED)
    layouts = {"camera": messages.CameraLayout(zones=LAYOUT.zones), "new": LAYOUT}
    async with ControlRoom(tmp_path).run_servers(roles) as room:
        await room.enroll_devices("camera", "cleared", "unchanged")
        await room.enroll_devices("new", layout=None)
        await room.run_command("backup", "all.backup")
        await apply_layouts(room.operator, layouts | {"cleared": messages.CameraLayout()})

        def has_copy():
            with database.open_reader(tmp_path / "data" / "feed" / "feed" / database.FILE_NAME) as reader:
                return reader.execute("SELECT 1 FROM store_entries WHERE key = 'feed/cameras/new'").fetchone()

        async def list_layout_actions():
            return [action for action in await room.list_actions() if action.action == "set_lines_and_zones"]

        def count_saved_actions():
            with database.open_reader(tmp_path / "data" / "feed" / "feed" / database.FILE_NAME) as reader:
                return len(reader.execute("SELECT 1 FROM store_entries WHERE key GLOB 'feed/actions/*'").fetchall())

        await wait_until(has_copy)
        expected_actions = await list_layout_actions()
        await wait_until(lambda: count_saved_actions() == len(expected_actions))
        stopped_roles = roles[:-1] if is_service_running else roles
        for role, name in list(room.launcher.processes):
            if role in stopped_roles:
                await room.kill_server(role, name)
        shutil.rmtree(tmp_path / "data" / "store")
        await room.run_command("restore", "all.backup")
        await room.launcher.start_servers(room.configuration, lambda role, _: role in stopped_roles)
        assert await room.call_method(messages.GET_LAYOUTS, messages.LayoutsRequest()) == layouts | {
            "unchanged": LAYOUT
        }
        action = (await room.list_actions())[-1]
        assert (action.action, set(action.changes)) == ("restore_lines_and_zones", {"camera", "cleared", "new"})
        await poll_until(list_layout_actions, lambda actions: actions == expected_actions)


async def test_a_stopping_edge_reports_the_time_that_it_would_defer(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.counts.reporting.report_builder.MAX_DEFERRED_REPORT_COUNT", 10**6)
    async with ControlRoom(tmp_path).run_servers() as room:
        await room.enroll_devices("camera", layout=messages.CameraLayout(LAYOUT.lines))
        feed, worker = EdgeFeed(runtime := room.build_runtime(Role.EDGE, "edge-0")), ScriptedWorker()

        async def count_observed_seconds():
            response = await room.call_method(messages.QUERY_COUNTS, messages.CountsRequest([0, 2**30], "camera"))
            return sum(series.observed_s[0] for series in response.series)

        async with serve_methods(runtime, feed.handlers), run_in_background(feed.run_forever(worker.exchange)):
            await wait_until(lambda: worker.layouts)
            await count_walk(room, worker)
            assert not await count_observed_seconds()
            await feed.flush_counts()
            await poll_until(count_observed_seconds)


def write_old_database(directory, path):
    """Return a query, and the series with which release 0.2 answers it."""
    options = extract_release(SECOND_RELEASE_COMMIT, directory)
    output = subprocess.check_output([sys.executable, "-c", OLD_PROGRAM, path], cwd=directory, **options)
    return msgspec.json.decode(output, type=tuple[messages.CountsRequest, list[messages.CountSeries]])


async def test_a_database_of_the_previous_release_opens_whole_and_reaches_a_second_service(tmp_path):
    room = ControlRoom(tmp_path / "fleet", service_names=SERVICE_NAMES)
    request, expected_series = write_old_database(tmp_path, room.directory / "data" / "feed" / "feed" / "feed.sqlite")
    assert sum(sum(filter(None, item.values)) for item in expected_series if item.kind == "line") == 15

    async def has_counts(endpoint):
        series = (await room.monitor.client.call_method(endpoint, messages.QUERY_COUNTS, request, timeout_s=30)).series
        return all(item in series for item in expected_series if any(item.observed_s))

    async with room.run_servers():
        await room.enroll_devices("camera", "other", layout=None)
        assert await has_counts(room.configuration.feed_services[0])
        tracks = await room.call_method(messages.QUERY_COUNTS, msgspec.structs.replace(request, kinds=("track",)))
        assert all(value is None for item in tracks.series for value in item.values)
        layouts = await room.call_method(messages.GET_LAYOUTS, messages.LayoutsRequest())
        assert layouts == {"camera": LAYOUT, "other": messages.CameraLayout(zones=LAYOUT.zones)}
        assert "moved" in [alert.kind for alert in (await room.fetch_camera()).alerts]
        await poll_until(lambda: has_counts(room.configuration.feed_services[1]))
        await room.kill_server()
        (action,) = await room.list_actions()
        assert (action.operator, action.reason) == ("ana", "survey") and action.time_s < time.time()
        async with room.run_scripted_edge() as worker:
            assert await count_walk(room, worker) == 16
