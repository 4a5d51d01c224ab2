"""Every stored crossing reaches the broker, also after an outage of it or of a service."""

import asyncio
import contextlib
import resource
import shutil
import signal
import threading
from types import SimpleNamespace

import pytest
from msgspec import structs

from dpsplit.common.tasks import TERMINATION_MESSAGE
from dpsplit.counts.feed import database
from dpsplit.counts.feed.crossing_publisher import CrossingPublisher
from dpsplit.counts.feed.server import run_feed_service
from dpsplit.counts.reporting.report_log import ReportLog
from dpsplit.counts.reporting.report_outbox import ReportOutbox
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.count_messages import REPORT_RETENTION_S, ReadReportsRequest
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from tests.counts.feed.test_lost_disks import count_walk
from tests.counts.feed.test_state import open_service
from tests.edge.test_report_disk_faults import add_reports
from tests.support.broker import requires_mosquitto, serve_broker, subscribe_to_topic
from tests.support.control_room import ControlRoom, poll_until
from tests.support.deployment import wait_until
from tests.support.feed import WALK, ScriptedWorker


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


@requires_mosquitto
async def test_a_clean_stop_leaves_no_acknowledged_crossing_in_the_queue(room, monkeypatch):
    async def deliver_and_stop(*arguments):
        positions = await deliver_batches(*arguments)
        task.cancel(TERMINATION_MESSAGE)
        await asyncio.sleep(0.1)
        return positions

    deliver_batches = CrossingPublisher._deliver_batches
    monkeypatch.setattr(CrossingPublisher, "_deliver_batches", deliver_and_stop)
    monkeypatch.setattr("dpsplit.counts.feed.crossing_publisher._STOP_TIMEOUT_S", 60, raising=False)
    await room.kill_server()
    task = asyncio.create_task(run_feed_service(room.build_runtime(Role.FEED)))
    async with serve_broker(room, room.directory), room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        await wait_until(task.done)
    assert task.cancelled()
    with database.open_reader(room.directory / "data" / "feed" / "feed" / database.FILE_NAME) as reader:
        assert not reader.execute("SELECT 1 FROM unpublished_reports").fetchall()


async def test_a_ready_publisher_is_preferred_and_keeps_its_reports_until_it_has_stored_them(tmp_path):
    async def list_granted_numbers(publisher_id, *, is_ready, stored_number=0):
        numbers = {outbox.run_id: stored_number}
        request = ReadReportsRequest(True, 2**16, numbers, publisher_id, is_ready)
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
    request = ReadReportsRequest(True, 2**16, {}, publisher_id, is_ready)
    return [item.number for item in (await outbox.read_reports(request)).reports if item.should_publish]


async def test_a_ready_publisher_that_restarts_gets_the_reports_that_an_unready_one_has_left(tmp_path, monkeypatch):
    outbox = ReportOutbox(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr("dpsplit.counts.reporting.publication_rights._READY_DURATION_S", 1000)
        await read_granted_numbers(outbox, 2)
        await add_reports(outbox, 1)
        assert await read_granted_numbers(outbox, 1, is_ready=False) == []
    monkeypatch.setattr("dpsplit.counts.reporting.publication_rights._READY_DURATION_S", 0)
    await add_reports(outbox, 1)
    assert await read_granted_numbers(outbox, 1, is_ready=False) == [2]
    assert await read_granted_numbers(outbox, 2) == [1]
    outbox.close()


async def test_the_offers_of_a_read_that_has_timed_out_are_repeated(tmp_path, monkeypatch):
    outbox, is_released, read_reports = ReportOutbox(tmp_path), threading.Event(), ReportLog.read_reports
    await add_reports(outbox, 15)
    monkeypatch.setattr(ReportLog, "read_reports", lambda *values: is_released.wait(60) and read_reports(*values))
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


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(time_s=0, monotonic=lambda: clock.time_s)
    monkeypatch.setattr("dpsplit.counts.reporting.publication_rights.time", clock)
    return clock


async def poll_transfers(outbox, clock, duration_s, request):
    """Poll every 10 s, and return the numbers that the last response transfers."""
    for _ in range(duration_s // 10):
        clock.time_s += 10
        response = await outbox.read_reports(request)
    return [item.number for item in response.transferred_reports if item.should_publish]


@pytest.mark.parametrize("is_edge_restarted", [False, True])
async def test_events_of_a_service_that_has_lost_its_disk_are_offered_again(tmp_path, clock, is_edge_restarted):
    outbox = ReportOutbox(tmp_path)
    await add_reports(outbox, 3)
    run_id = outbox.run_id
    assert await read_granted_numbers(outbox, 1) == [1, 2, 3]
    await outbox.read_reports(ReadReportsRequest(True, 2**16, {run_id: 3}, 1, False, {run_id: 2}))
    if is_edge_restarted:
        await add_reports(outbox, 1)
        outbox.close()
        outbox = ReportOutbox(tmp_path)
    with contextlib.closing(outbox):
        request = ReadReportsRequest(True, 2**16, {run_id: 4}, 2)  # its new database
        assert await poll_transfers(outbox, clock, 60, request) == []
        assert await poll_transfers(outbox, clock, 30, request) == [2, 3]
        assert await poll_transfers(outbox, clock, 10, request) == [2, 3]  # the previous response was lost
        keys = [(run_id, 2), (run_id, 3)]
        request = structs.replace(request, unpublished_numbers={run_id: 3}, transferred_keys=keys)
        assert await poll_transfers(outbox, clock, 10, request) == []
        assert await poll_transfers(outbox, clock, 90, ReadReportsRequest(True, 2**16, {run_id: 4}, 3)) == [3]


async def test_a_publisher_that_polls_or_whose_edge_was_paused_keeps_its_grants(tmp_path, clock):
    with contextlib.closing(ReportOutbox(tmp_path)) as outbox:
        await add_reports(outbox, 1)
        assert await read_granted_numbers(outbox, 1) == [1]
        numbers = {outbox.run_id: 1}
        for pause_s in [0] * 10 + [300]:
            clock.time_s += pause_s
            assert await poll_transfers(outbox, clock, 10, ReadReportsRequest(True, 2**16, numbers, 2)) == []
            await outbox.read_reports(ReadReportsRequest(True, 2**16, numbers, 1, False, numbers))


async def test_every_grant_outlasts_a_kill_of_the_edge_just_after_it(tmp_path):
    with contextlib.closing(ReportOutbox(tmp_path)) as outbox:
        await add_reports(outbox, 2)
        assert await read_granted_numbers(outbox, 1) == [1, 2]
    with contextlib.closing(ReportOutbox(tmp_path)) as outbox:
        assert await read_granted_numbers(outbox, 2) == []
        assert await read_granted_numbers(outbox, 1) == [1, 2]


def test_a_relayed_report_is_read_again_after_a_restart_and_published_if_its_grant_may_be_lost():
    with open_service() as service, open_service() as peer:
        for second in range(10):
            peer.edge.add_second(peer.time_s + second, [100 * (second + 1)])
        peer.edge.reports[2].should_publish, peer.state.has_peers = True, True
        peer.store_reports(peer.edge.reports)
        service.store_reports(peer.edge.reports[:1])
        service.store_reports([report for _, report in peer.state.relayed_reports.read_next_reports({1: 1})])
        service.restart()
        assert service.query_gate().values == [10]
        assert service.state.read_stored_numbers("edge-0") == {1: 1}
        numbers = [number for (number,) in service.connection.execute("SELECT number FROM unpublished_reports")]
        assert numbers == [2, 4, 5, 6] and service.state.unpublished_numbers == {1: 2}
        service.store_reports(peer.edge.reports[3:])
        assert service.state.read_stored_numbers("edge-0") == {1: 10}


@requires_mosquitto
async def test_crossings_that_wait_for_the_broker_outlast_the_disk_of_their_service(room, monkeypatch):
    monkeypatch.setattr("dpsplit.counts.reporting.publication_rights._PUBLISHER_TIMEOUT_S", 3)
    async with room.run_scripted_edge() as worker:
        await count_walk(room, worker)
        await room.kill_server()
        shutil.rmtree(room.directory / "data" / "feed")
        async with serve_broker(room, room.directory), subscribe_to_topic(room, "dpsplit/crossings/+") as (_, messages):
            await room.start_server()
            await wait_until(lambda: messages)
            await count_walk(room, worker)
            await wait_until(lambda: count_events(messages) >= 2)
    assert (
        len({item["sequence"] for message in messages for item in message["crossings"]}) == count_events(messages) == 2
    )


@requires_mosquitto
async def test_crossings_that_the_broker_refuses_are_a_problem_and_wait_until_it_takes_them(room):
    def fetch_health():
        return room.call_method(GET_HEALTH, Empty())

    async with (
        serve_broker(room, room.directory) as broker,
        subscribe_to_topic(room, "dpsplit/crossings/+") as (_, messages),
        room.run_scripted_edge() as worker,
    ):
        rules = (path := room.directory / "access.acl").read_text()
        path.write_text(rules.replace("write dpsplit/crossings", "write other/crossings"))
        broker.send_signal(signal.SIGHUP)
        while b"Reloading" not in await broker.stderr.readline():
            pass
        await count_walk(room, worker)
        await poll_until(fetch_health, lambda health: "refuses crossings: Not authorized" in (health.problem or ""), 20)
        path.write_text(rules)
        broker.send_signal(signal.SIGHUP)
        await wait_until(lambda: messages)
        await poll_until(fetch_health, lambda health: not health.problem)
    assert count_events(messages) == 1


@requires_mosquitto
async def test_crossing_that_the_broker_keeps_refusing_delays_no_later_one(room):
    async def wait_for_refusal():
        await poll_until(fetch_health, lambda health: "refuses crossings" in (health.problem or ""), 20)

    def fetch_health():
        return room.call_method(GET_HEALTH, Empty())

    await room.enroll_devices("other")
    async with (
        serve_broker(room, room.directory) as broker,
        subscribe_to_topic(room, "dpsplit/crossings/+") as (_, messages),
        room.run_scripted_edge() as refused_worker,
        room.run_scripted_edge("edge-1", ScriptedWorker(["other"])) as worker,
    ):
        rules = (path := room.directory / "access.acl").read_text()
        path.write_text(rules.replace("write dpsplit/crossings/+", "write dpsplit/crossings/edge-1"))
        broker.send_signal(signal.SIGHUP)
        while b"Reloading" not in await broker.stderr.readline():
            pass
        await count_walk(room, refused_worker)
        await wait_for_refusal()
        worker.add_frames(WALK)
        await wait_until(lambda: messages)
        await wait_for_refusal()
        path.write_text(rules)
        broker.send_signal(signal.SIGHUP)
        await poll_until(fetch_health, lambda health: not health.problem)
        await wait_until(lambda: len(messages) >= 2)
    assert [(message["edge"], len(message["crossings"])) for message in messages] == [("edge-1", 1), ("edge-0", 1)]
