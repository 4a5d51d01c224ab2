"""A crossing that waits for the broker outlasts the disks of both its edge and its publisher."""

import asyncio
import contextlib
import shutil

import pytest
from msgspec import structs

from dpsplit.counts.feed.server import run_feed_service
from dpsplit.counts.reporting.publication_rights import PublicationRights
from dpsplit.counts.reporting.report_log import ReportLog
from dpsplit.counts.reporting.report_outbox import ReportOutbox
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.count_messages import GrantRange, ReadReportsRequest
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import ALL_CAMERAS
from dpsplit.transport.rpc_client import retry_unavailable
from tests.counts.feed.test_crossing_events import count_events, read_granted_numbers
from tests.counts.feed.test_late_reports import add_crossing_reports, build_request, fail_positions
from tests.counts.feed.test_lost_disks import SERVICE_NAMES, count_crossings_at, count_walk
from tests.counts.feed.test_state import Edge, open_service
from tests.edge.test_report_disk_faults import add_reports
from tests.support.broker import requires_mosquitto, serve_broker, subscribe_to_topic
from tests.support.control_room import ControlRoom, poll_until, run_in_background
from tests.support.deployment import wait_until
from tests.support.feed import WALK, ScriptedWorker

GRANT = GrantRange(publisher_id=7, run_id=1, first_number=2, last_number=5)


@pytest.fixture
def service():
    with open_service() as service:
        service.state.has_peers = True
        yield service


def list_queued_numbers(service):
    return [number for (number,) in service.connection.execute("SELECT number FROM unpublished_reports ORDER BY 1")]


def test_an_abandoned_grant_outlasts_a_restart_and_queues_only_the_events_that_nobody_here_publishes(service):
    other = Edge(2)
    other.add_second(service.time_s, [500])
    service.store_reports(other.reports, "edge-1")  # the same crossing as that of report 5
    for second in range(6):
        service.edge.add_second(service.time_s + second, [100 * (second + 1)])
    service.store_reports(service.edge.reports)
    service.edge.reports[2].should_publish = True
    service.store_reports(service.edge.reports[2:3])  # a transfer
    service.state.peer_grants.record_edge_grants({1: 6}, [GRANT])
    service.advance_time(1)
    service.restart()
    service.state.peer_grants.add_elapsed_time(60)
    assert service.state.peer_grants.find_abandoned_grant() is None
    service.state.peer_grants.add_elapsed_time(1)
    assert service.state.peer_grants.find_abandoned_grant() == GRANT
    with service.state.run_transaction():
        assert [service.state.queue_granted_reports(GRANT) for _ in range(2)] == [2, 0]
    assert list_queued_numbers(service) == [2, 3, 4] and service.query_gate().values == [6]


@pytest.mark.parametrize(
    ("confirm_grants", "expected_grant"),
    [
        (lambda grants: grants.record_edge_grants({1: 5}, [GRANT]), None),
        (lambda grants: grants.record_edge_grants({1: 5}, []), None),
        (lambda grants: grants.record_edge_grants({2: 5}, []), GRANT),  # the edge has a new disk
        (lambda grants: grants.record_edge_grants({1: 3}, []), GRANT._replace(first_number=4)),  # or an old one
        (lambda grants: grants.record_peer_queue(7, {1: 2}, {1: 5}), None),
        (lambda grants: grants.record_peer_queue(7, {}, {1: 5}), None),
        (lambda grants: grants.record_peer_queue(7, {}, {1: 3}), GRANT._replace(first_number=4)),  # its disk is full
        (lambda grants: grants.record_peer_queue(8, {}, {1: 5}), GRANT),  # the peer has a new disk
    ],
)
def test_a_grant_is_abandoned_only_if_neither_its_edge_nor_its_publisher_has_it(
    service, confirm_grants, expected_grant
):
    grants = service.state.peer_grants
    grants.record_edge_grants({1: 5}, [GRANT])
    for _ in range(100):
        grants.add_elapsed_time(1)
        confirm_grants(grants)
    assert grants.find_abandoned_grant() == expected_grant


async def test_an_edge_lists_the_grants_of_other_publishers_until_they_are_published(tmp_path):
    with contextlib.closing(ReportOutbox(tmp_path)) as outbox:
        await add_reports(outbox, 3)
        run_id, request = outbox.run_id, ReadReportsRequest(True, 2**16, {outbox.run_id: 3}, 2)
        await read_granted_numbers(outbox, 1)
        for unpublished_numbers, expected_grants in ({run_id: 2}, [(1, run_id, 2, 3)]), ({}, []):
            own_request = ReadReportsRequest(True, 2**16, {run_id: 3}, 1, True, unpublished_numbers)
            assert (await outbox.read_reports(own_request)).peer_grants == []
            response = await outbox.read_reports(request)
            assert (response.peer_grants, response.last_numbers) == (expected_grants, {run_id: 3})


@pytest.mark.parametrize("gap_numbers", [[2], [2, 3, 9]])
def test_a_grant_in_a_gap_makes_no_peer_repeat_the_published_reports_after_it(service, gap_numbers):
    reports, rights = add_crossing_reports(service, 20), PublicationRights()
    service.store_reports([report for report in reports if report.number not in gap_numbers])
    rights.restore_grants({(1, number): 7 for number in range(1, 21)})
    rights.record_poll(structs.replace(build_request(service, 7), unpublished_numbers={1: 19}))
    with service.state.run_transaction():
        for grant in rights.list_peer_grants(8):
            service.state.queue_granted_reports(grant)
    assert list_queued_numbers(service) == [19, 20]


@pytest.mark.parametrize(("has_relay", "expected_numbers"), [(True, [1, 2, 3]), (False, [1, 3])])
async def test_the_transfer_of_an_unreadable_report_publishes_its_copy_in_the_relay(
    service, tmp_path, monkeypatch, has_relay, expected_numbers
):
    service.state.has_peers = has_relay
    service.store_reports(reports := add_crossing_reports(service, 3))
    with contextlib.closing(ReportLog(tmp_path)) as log:
        log.write_changes(reports, b"", {}, owners={ALL_CAMERAS: {(1, number): -1 for number in (1, 2, 3)}})
    fail_positions(monkeypatch, {2})
    with contextlib.closing(ReportOutbox(tmp_path)) as outbox:
        await outbox.read_saved_state()
        for _ in range(3):  # the service receives only the last response
            response = await outbox.read_reports(build_request(service))
        service.store_reports(response.transferred_reports)
        assert list_queued_numbers(service) == expected_numbers and service.query_gate().values == [3]
        keys = [(report.run_id, report.number) for report in response.transferred_reports]
        response = await outbox.read_reports(structs.replace(build_request(service), transferred_keys=keys))
        assert response.transferred_reports == response.peer_grants == []


@requires_mosquitto
@pytest.mark.parametrize("disk_fault", ["loss", "rollback", None])
async def test_stored_crossing_is_published_once_after_the_loss_of_its_edge(tmp_path, monkeypatch, disk_fault):
    monkeypatch.setattr("dpsplit.counts.feed.peer_grants._GRANT_TIMEOUT_S", 3 if disk_fault == "loss" else 600)
    ScriptedWorker().add_frames(WALK)  # a first call compiles for longer than a subscriber may be silent
    overrides, directory = {"feed": {"port": next(generate_free_ports())}}, tmp_path / "data" / "feed" / "second"
    async with ControlRoom(tmp_path, overrides, service_names=SERVICE_NAMES).run_servers() as room:
        await room.enroll_devices("camera")
        for name in SERVICE_NAMES:
            await room.kill_server(name=name)
        shutil.copytree(directory, tmp_path / "snapshot")
        await room.start_server(name="second")
        async with contextlib.AsyncExitStack() as stack:
            async with room.run_scripted_edge() as worker:
                await count_walk(room, worker)
                await stack.enter_async_context(run_in_background(run_feed_service(room.build_runtime(Role.FEED))))
                first = room.configuration.feed_services[0]
                await poll_until(lambda: retry_unavailable(lambda: count_crossings_at(room, first)))
            await room.kill_server(name="second")
            if disk_fault:
                shutil.rmtree(directory)
            if disk_fault == "rollback":
                shutil.copytree(tmp_path / "snapshot", directory)
            await stack.enter_async_context(serve_broker(room, tmp_path))
            _, messages = await stack.enter_async_context(subscribe_to_topic(room, "dpsplit/crossings/+"))
            await room.start_server(name="second")
            await wait_until(lambda: messages)
            await asyncio.sleep(2)
    assert count_events(messages) == 1
