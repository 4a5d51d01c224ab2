"""Every stored crossing reaches the broker, also after an outage of it or of a service."""

import asyncio
import contextlib
import resource
import threading

import pytest

from dpsplit.edge.reporting.report_log import ReportLog
from dpsplit.edge.reporting.report_outbox import ReportOutbox
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.count_messages import REPORT_RETENTION_S, ReadReportsRequest
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from tests.edge.test_report_disk_faults import add_reports
from tests.feed.test_lost_disks import count_walk
from tests.feed.test_state import open_service
from tests.support.broker import requires_mosquitto, serve_broker, subscribe_to_topic
from tests.support.control_room import ControlRoom, poll_until
from tests.support.deployment import wait_until
from tests.support.feed import WALK, ScriptedWorker
from tests.support.open_bugs import OpenBugError, expect_open_bug


@pytest.fixture
async def room(tmp_path):
    ScriptedWorker().add_frames(WALK)  # a first call compiles for longer than a subscriber may be silent
    async with ControlRoom(tmp_path, {"feed": {"port": next(generate_free_ports())}}).run_servers() as room:
        await room.enroll_devices("camera")
        yield room


def count_events(messages):
    return sum(len(message["crossings"]) for message in messages)


@requires_mosquitto
async def test_crossings_outlast_an_outage_of_the_broker_which_is_a_problem_and_a_restart(room):
    async with room.run_scripted_edge() as worker:
        await count_walk(room, worker)
        health = await poll_until(lambda: room.call_method(GET_HEALTH, Empty()), lambda health: health.problem, 40)
        assert "no connection to the feed's broker" in health.problem
        await room.kill_server()
        worker.add_frames(WALK)
        async with serve_broker(room, room.directory), subscribe_to_topic(room, "dpsplit/crossings/+") as (_, messages):
            await room.start_server()
            await wait_until(lambda: count_events(messages) >= 2)
            await count_walk(room, worker)
            await wait_until(lambda: count_events(messages) >= 3)
    assert count_events(messages) == 3


@requires_mosquitto
async def test_crossings_that_a_service_has_read_on_a_full_disk_are_published_once_it_stores_them(room):
    process_id = room.launcher.processes[Role.FEED, "feed"].process_id
    async with (
        serve_broker(room, room.directory),
        subscribe_to_topic(room, "dpsplit/crossings/+") as (_, messages),
        room.run_scripted_edge() as worker,
    ):
        await wait_until(lambda: any("connected to" in path.read_text() for path in room.directory.glob("logs/feed*")))
        limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE)
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (4096, limits[1]))
        worker.add_frames(WALK)
        await asyncio.sleep(3)
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, limits)
        await wait_until(lambda: messages)
    assert count_events(messages) == 1


async def test_a_ready_publisher_is_preferred_and_keeps_its_reports_until_it_has_stored_them(tmp_path):
    async def list_granted_numbers(publisher_id, *, is_ready, stored_number=0):
        numbers = {outbox.run_id: stored_number}
        request = ReadReportsRequest(0, 0, True, 2**16, numbers, publisher_id, is_ready)
        return [item.number for item in (await outbox.read_reports(request)).reports if item.should_publish]

    outbox = ReportOutbox(tmp_path)
    await add_reports(outbox, 1)
    assert await list_granted_numbers(1, is_ready=False) == [1]
    await add_reports(outbox, 1)
    assert await list_granted_numbers(2, is_ready=True) == [2]
    await add_reports(outbox, 1)
    await list_granted_numbers(2, is_ready=True, stored_number=3)
    assert await list_granted_numbers(1, is_ready=False) == [1]
    assert await list_granted_numbers(2, is_ready=True) == [3]
    outbox.close()


async def read_granted_numbers(outbox, publisher_id, *, is_ready=True):
    request = ReadReportsRequest(0, 0, True, 2**16, {}, publisher_id, is_ready)
    return [item.number for item in (await outbox.read_reports(request)).reports if item.should_publish]


async def test_a_ready_publisher_that_restarts_gets_the_reports_that_an_unready_one_has_left(tmp_path, monkeypatch):
    outbox = ReportOutbox(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr("dpsplit.edge.reporting.publication_rights._READY_DURATION_S", 1000)
        await read_granted_numbers(outbox, 2)
        await add_reports(outbox, 1)
        assert await read_granted_numbers(outbox, 1, is_ready=False) == []
    monkeypatch.setattr("dpsplit.edge.reporting.publication_rights._READY_DURATION_S", 0)
    await add_reports(outbox, 1)
    assert await read_granted_numbers(outbox, 1, is_ready=False) == [2]
    assert await read_granted_numbers(outbox, 2) == [1]
    outbox.close()


async def test_the_offers_of_a_read_that_has_timed_out_are_repeated(tmp_path, monkeypatch):
    outbox, is_released, read_reports = ReportOutbox(tmp_path), threading.Event(), ReportLog.read_reports
    await add_reports(outbox, 15)
    monkeypatch.setattr(
        ReportLog, "read_reports", lambda log, request: is_released.wait(60) and read_reports(log, request)
    )
    assert await read_granted_numbers(outbox, 1) == []
    is_released.set()
    assert await poll_until(lambda: read_granted_numbers(outbox, 1), timeout_s=10) == list(range(1, 16))
    outbox.close()


def test_a_report_that_a_peer_has_relayed_is_published_when_its_edge_offers_it():
    with open_service() as service:
        service.edge.add_second(service.time_s, [100, 200])
        service.store_reports(service.edge.reports)
        service.edge.reports[0].should_publish = True
        service.store_reports(service.edge.reports)
        assert [item.crossing_count for item in service.state.unpublished_reports.read_oldest_reports()] == [2]
        assert service.query_gate().values == [2]


def test_unpublished_crossings_expire_after_a_day_and_are_counted():
    with open_service() as service:
        service.advance_time(60)
        service.edge.add_second(service.time_s, [100, 200])
        service.edge.reports[0].should_publish = True
        service.store_reports(service.edge.reports)
        for duration_s, expected_reports in ((REPORT_RETENTION_S - 1, []), (2, [("edge-0", 2)])):
            service.time_s += duration_s
            with service.state.run_transaction() as now_s:
                assert service.state.run_maintenance(now_s, duration_s) == expected_reports
        assert not service.state.unpublished_reports.read_oldest_reports()


@pytest.mark.xfail(reason="bug 218: a stored report is offered to no other publisher", raises=OpenBugError)
async def test_events_of_a_service_that_has_lost_its_disk_are_offered_again(tmp_path):
    with contextlib.closing(ReportOutbox(tmp_path)) as outbox:
        await add_reports(outbox, 1)
        assert await read_granted_numbers(outbox, 1, is_ready=False) == [1]
        await outbox.read_reports(ReadReportsRequest(0, 0, True, 2**16, {outbox.run_id: 1}, 1, False))
        granted_numbers = await read_granted_numbers(outbox, 2)  # its new database; the first never had a broker
    with expect_open_bug():
        assert granted_numbers == [1]
