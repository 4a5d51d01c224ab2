"""What an edge that starts learns from a feed service, beyond what its own disk has."""

import asyncio
import contextlib
import sqlite3
import time

import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.feed import database
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.protocol.camera_layout import CameraLayout, Line
from dpsplit.protocol.control_room_messages import GET_LAYOUTS, LayoutsRequest
from dpsplit.protocol.feed_messages import REPORT_LIVENESS
from dpsplit.protocol.identity import Role
from tests.counts.feed.test_peers import CutNetwork, run_first_service
from tests.support.control_room import ControlRoom, poll_until
from tests.support.feed import LAYOUT, WALK, ScriptedWorker
from tests.support.open_bugs import OpenBugError, expect_open_bug

NEW_LAYOUT = CameraLayout((Line("gate", ((0.7, 1), (0.7, 0))),))


class ReportCounter(CutNetwork):
    """Counts the liveness reports that the service `feed` has answered."""

    report_count = 0

    async def exchange(self, endpoint, method_name, request, send):
        response = await super().exchange(endpoint, method_name, request, send)
        self.report_count += endpoint.name == "feed" and method_name == REPORT_LIVENESS.name
        return response

    async def wait_for_reports(self):
        min_count = self.report_count + 8
        await poll_until(lambda: asyncio.sleep(0, self.report_count >= min_count))


@pytest.fixture
async def room(tmp_path):
    async with ControlRoom(tmp_path, service_names=("feed", "second")).run_servers() as room:
        await room.enroll_devices("camera")
        yield room


def execute_statement(room, statement, *parameters):
    with contextlib.closing(sqlite3.connect(room.directory / "data/feed/feed" / database.FILE_NAME)) as connection:
        rows = connection.execute(statement, parameters).fetchall()
        connection.commit()
        return rows


async def save_layout_on_edge(room):
    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        await poll_until(room.count_crossings)
    await asyncio.sleep(1)  # the edge's time may lead the service's by a report's delay


async def change_layout(room):
    """Return once a running service has read NEW_LAYOUT."""
    await apply_layouts(room.operator, {"camera": NEW_LAYOUT})
    async with room.run_scripted_edge("edge-1") as worker:
        await poll_until(lambda: asyncio.sleep(0, worker.layouts[-1] == NEW_LAYOUT))


async def wait_for_store_outage(room):
    """The service's own read of the store waits for the same lock, so it has failed before the second of these."""
    for _ in range(2):
        with pytest.raises(UnavailableError):
            await room.monitor.client.call_method(
                room.configuration.feed_services[0], GET_LAYOUTS, LayoutsRequest(), timeout_s=60
            )


async def read_layout_after_start(room):
    async with room.run_scripted_edge(network=(network := ReportCounter())) as worker:
        await network.wait_for_reports()
        return worker.layouts[-1]


async def test_an_edge_that_starts_in_a_store_outage_gets_the_newer_lines_of_a_service(room):
    await room.kill_server(name="second")
    await save_layout_on_edge(room)
    await change_layout(room)
    await room.kill_server(Role.STORE, "store-0")
    await wait_for_store_outage(room)
    assert await read_layout_after_start(room) == NEW_LAYOUT


async def test_a_service_that_is_cut_off_from_the_store_replaces_no_newer_lines(room):
    async with run_first_service(room, network := CutNetwork()):
        await save_layout_on_edge(room)
        network.cut_names.add("store-0")
        await wait_for_store_outage(room)
        async with room.run_scripted_edge(worker=ScriptedWorker(sequence=5000), network=CutNetwork("feed")) as worker:
            await apply_layouts(room.operator, {"camera": NEW_LAYOUT})
            await poll_until(lambda: asyncio.sleep(0, worker.layouts[-1] == NEW_LAYOUT))
            worker.add_frames(WALK)
            await poll_until(room.count_crossings, lambda count: count == 2)  # the layout is saved with this report
        await room.kill_server(name="second")
        assert await read_layout_after_start(room) == NEW_LAYOUT
    await room.kill_server(Role.STORE, "store-0")
    await room.start_server()  # with the old layout on its disk
    await wait_for_store_outage(room)
    assert await read_layout_after_start(room) == NEW_LAYOUT


async def test_an_edge_and_a_service_that_start_in_a_store_outage_use_the_newer_lines(room):
    await room.kill_server(name="second")
    await save_layout_on_edge(room)
    stopped_at_s = time.time()
    await change_layout(room)
    query = "SELECT 1 FROM setups_time WHERE time_s > ?"
    await poll_until(lambda: asyncio.to_thread(execute_statement, room, query, stopped_at_s))
    await room.kill_server(Role.STORE, "store-0")
    await room.kill_server()
    await room.start_server()
    await wait_for_store_outage(room)
    assert await read_layout_after_start(room) == NEW_LAYOUT


@pytest.mark.xfail(reason="bug 900: an edge that reaches no service counts with outdated lines", raises=OpenBugError)
async def test_an_edge_that_starts_without_a_service_uses_the_newer_lines(room):
    await room.kill_server(name="second")
    await save_layout_on_edge(room)
    await change_layout(room)
    await room.kill_server()
    async with room.run_scripted_edge() as worker:
        layout = worker.layouts[-1]
    assert layout in (LAYOUT, NEW_LAYOUT)
    with expect_open_bug():
        assert layout == NEW_LAYOUT
