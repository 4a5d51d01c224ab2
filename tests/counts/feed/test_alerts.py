"""Alerts last until they are acknowledged, whatever services and clocks do."""

import asyncio
import contextlib
import shutil
import sqlite3
from unittest import mock

import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.clients.feed_client import call_feed_service
from dpsplit.counts.feed import database
from dpsplit.counts.feed.cameras import CameraRecord, CameraTable
from dpsplit.counts.queries.cameras import apply_layouts, fetch_cameras
from dpsplit.privacy.layout import MOVED_STATUS
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import CHANGE_CAMERAS, CamerasRequest, ChangeRequest
from dpsplit.protocol.count_messages import READ_REPORTS, ReadReportsRequest
from dpsplit.protocol.identity import Role
from dpsplit.store.client import connect_store
from tests.counts.feed.test_peers import CutNetwork, run_first_service
from tests.counts.feed.test_state import open_service
from tests.support.control_room import poll_until
from tests.support.deployment import wait_until
from tests.support.feed import LAYOUT, WALK, ScriptedWorker


def report_move(worker):
    worker.add_frames(WALK[-1:] * 100, status=MOVED_STATUS)
    worker.add_frames(WALK[-1:] * 200)


async def wait_for_move_alert(room):
    await poll_until(room.fetch_camera, lambda camera: "moved" in [alert.kind for alert in camera.alerts], 40)


async def test_a_move_during_an_outage_raises_an_alert_that_outlasts_the_disks_of_edge_and_service(room):
    client, edge = room.build_runtime(Role.FEED).client, room.configuration.edges[0]
    async with room.run_scripted_edge() as worker, connect_store(room.operator) as store:
        await room.kill_server()
        entry = await store.get_entry("feed/cameras/camera")
        report_move(worker)
        while len((await client.call_method(edge, READ_REPORTS, ReadReportsRequest(), timeout_s=30)).reports) < 3:
            worker.add_frames(WALK[-1:])
            await asyncio.sleep(0.1)
        await room.start_server()
        await wait_for_move_alert(room)
        await poll_until(lambda: store.get_entry("feed/cameras/camera"), lambda current: current != entry)
    await room.kill_server()
    for name in ("feed", "edge"):
        shutil.rmtree(room.directory / "data" / name)
    await room.start_server()
    await wait_for_move_alert(room)


async def test_a_second_move_soon_after_an_acknowledgement_raises_an_alert(room):
    async with room.run_scripted_edge() as worker:
        report_move(worker)
        await wait_for_move_alert(room)
        await room.run_command("acknowledge", "camera")
        await asyncio.sleep(2)  # a move is dated to the second
        assert "moved" not in [alert.kind for alert in (await room.fetch_camera()).alerts]
        report_move(worker)
        await wait_for_move_alert(room)


def test_a_dead_camera_becomes_silent_after_a_fast_clock_is_corrected():
    with open_service() as service:
        service.report_liveness()
        service.pass_seconds(30)
        service.acknowledge_alerts()
        service.report_liveness()
        service.advance_time(-7200, 1)
        service.pass_seconds(30)
        assert service.get_status() == ("silent", "silent")
        service.acknowledge_alerts()
        assert service.get_status() == ("silent",)


def test_a_camera_that_has_recovered_and_died_during_an_outage_has_a_new_alert():
    with open_service() as service:
        service.report_liveness()
        service.pass_seconds(30)
        service.acknowledge_alerts()
        acknowledged_at_s, service.release_time_s = service.time_s, service.time_s + 50
        service.time_s += 100
        service.restart()
        service.state.table.set_acknowledgements({"camera": {"silent": acknowledged_at_s}})
        service.pass_seconds(1)
        service.report_liveness(is_releasing=False, view_state=None)
        assert service.get_status() == ("idle", "silent")


def test_an_alert_that_was_acknowledged_during_an_outage_returns_only_after_a_release():
    with open_service() as service:
        service.report_liveness()
        service.time_s += 100
        service.restart()
        service.state.table.set_acknowledgements({"camera": {"exhausted": service.time_s - 50}})
        service.report_liveness(is_releasing=False, view_state=None, idle_reason="budget_exhausted")
        assert service.get_status() == ("exhausted",)
        service.report_liveness(view_state=None, idle_reason="budget_exhausted")
        assert service.get_status() == ("exhausted", "exhausted")


@pytest.mark.parametrize("has_recurred", [False, True])
def test_a_restarted_service_takes_the_start_of_a_flag_from_its_peer(has_recurred):
    with open_service() as service, open_service() as peer:
        if has_recurred:
            service.report_liveness(view_state="covered")
        peer.report_liveness(view_state="covered")
        peer.acknowledge_alerts()
        for view_state in ["clear" if has_recurred else "covered"] * 8 + ["covered"]:
            peer.report_liveness(view_state=view_state)
        service.time_s = peer.time_s - 5
        service.restart()
        table = service.state.table
        table.set_acknowledgements({"camera": peer.state.table.cameras["camera"].acknowledged_at_s})
        service.report_liveness(view_state="covered")
        table.merge_cameras(peer.state.table.copy_cameras(None, peer.time_s), service.time_s, has_missed_time=True)
        service.report_liveness(view_state="covered")
        assert service.get_status() == peer.get_status() == ("offloading", *["covered"] * has_recurred)


async def test_a_restarted_service_lists_no_camera_as_silent_before_its_edge_could_report(room):
    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        await poll_until(room.count_crossings)
    await room.kill_server()
    with contextlib.closing(sqlite3.connect(room.directory / "data" / "feed" / "feed" / "feed.sqlite")) as connection:
        record = decode_message(connection.execute("SELECT record FROM cameras").fetchone()[0], CameraRecord)
        record.summary_time_s = record.last_release_time_s = record.summary_time_s - 50  # it is saved every minute
        connection.execute("UPDATE cameras SET record = ?", [encode_message(record)])
        connection.commit()
    await room.start_server()
    query = asyncio.create_task(room.fetch_camera())
    await asyncio.sleep(0.3)
    (worker := ScriptedWorker(sequence=5000)).add_frames(WALK)
    async with room.run_scripted_edge(worker=worker):
        assert (await query).state == "offloading"


async def test_an_acknowledgement_hides_only_the_alerts_that_the_operator_has_seen(room):
    async def acknowledge_alerts(seen_times_s):
        request = ChangeRequest(acknowledged_device_ids=["camera"], seen_alerts={"camera": seen_times_s})
        return await call_feed_service(room.operator, CHANGE_CAMERAS, request)

    async with room.run_scripted_edge() as worker:
        report_move(worker)
        await wait_for_move_alert(room)
        (since_s,) = (alert.since_s for alert in (await room.fetch_camera()).alerts if alert.kind == "moved")
        assert (
            await acknowledge_alerts({"exhausted": since_s}) == await acknowledge_alerts({"moved": since_s - 60}) == []
        )
        assert await acknowledge_alerts({"moved": since_s}) == ["camera"]


async def test_an_acknowledgement_between_two_pages_hides_no_other_camera(monkeypatch):
    async def list_page(runtime, method, request):
        response = table.list_cameras(request, 10)
        table.set_acknowledgements({"a": {"silent": 5}})
        return response

    table = CameraTable({name: CameraRecord(alert_times_s={"silent": 1}) for name in "abcde"}, 10)
    monkeypatch.setattr("dpsplit.counts.queries.cameras.call_feed_service", list_page)
    response = await fetch_cameras(None, CamerasRequest(has_alert=True, limit=2))
    assert [camera.device_id for camera in response.cameras] == list("abcde")


async def test_an_acknowledgement_outlasts_a_restart_of_the_service_while_the_store_is_down(room):
    def has_copy():
        with database.open_reader(room.directory / "data" / "feed" / "feed" / database.FILE_NAME) as reader:
            query = "SELECT value FROM store_entries WHERE key = 'feed/cameras/camera'"
            return b"\xa5moved" in reader.execute(query).fetchone()[0]

    async with room.run_scripted_edge() as worker:
        report_move(worker)
        await wait_for_move_alert(room)
        await asyncio.sleep(2)  # a move is dated to the second
        await room.run_command("acknowledge", "camera")
        await wait_until(has_copy)
        await room.kill_server(Role.STORE, "store-0")
        await room.kill_server()
        await room.start_server()
        assert "moved" not in [alert.kind for alert in (await room.fetch_camera()).alerts]


@pytest.mark.parametrize("wrong_duration_s", [1, 40])
def test_a_start_with_a_slow_clock_hides_no_alert_behind_an_older_acknowledgement(wrong_duration_s):
    with open_service() as service:
        service.report_liveness()
        service.pass_seconds(30)
        acknowledged_at_s = service.time_s
        service.advance_time(60)
        service.report_liveness()
        service.pass_seconds(30)
        service.time_s -= 600
        service.restart()
        service.state.table.set_acknowledgements({"camera": {"silent": acknowledged_at_s}})
        service.pass_seconds(wrong_duration_s)
        service.advance_time(600, 1)
        service.pass_seconds(30)
        assert service.get_status() == ("silent", "silent")
        release_time_s = service.state.table.cameras["camera"].record.last_release_time_s
        assert release_time_s == service.release_time_s or wrong_duration_s > 20


@pytest.mark.parametrize("wrong_duration_s", [40, 700])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_clock_that_stays_slow_keeps_the_time_of_the_last_release(wrong_duration_s, is_restarted):
    with open_service() as service:
        service.report_liveness()
        service.time_s -= 600
        service.restart()
        service.pass_seconds(wrong_duration_s)
        service.time_s += 600
        if is_restarted:
            service.restart()
        service.advance_time(0, 1)
        assert service.state.table.cameras["camera"].record.last_release_time_s == service.release_time_s


def test_a_restart_restores_no_release_time_of_a_fast_clock():
    with open_service() as service:
        service.report_liveness()
        service.advance_time(-600, 1)
        service.pass_seconds(700)
        service.acknowledge_alerts()
        acknowledgements = {"camera": service.state.table.cameras["camera"].acknowledged_at_s}
        service.time_s += 60
        service.restart()
        service.state.table.set_acknowledgements(acknowledgements)
        service.pass_seconds(30)
        assert service.get_status() == ("silent",)
        assert service.state.table.cameras["camera"].record.last_release_time_s < service.release_time_s - 590


@pytest.mark.parametrize(("kind", "report_count"), [("silent", 16), ("silent", 19), ("covered", 19)])
def test_an_alert_that_begins_just_before_the_time_of_an_acknowledgement_from_before_a_step_back(kind, report_count):
    view_state = "covered" if kind == "covered" else "clear"
    with open_service() as service:
        service.report_liveness(view_state=view_state)
        service.pass_seconds(25)
        service.acknowledge_alerts()
        for _ in range(8):
            service.report_liveness()
        service.advance_time(-143, 1)
        for _ in range(report_count):
            service.report_liveness()
        service.report_liveness(view_state=view_state)
        service.pass_seconds(25)
        assert kind in service.get_status()[1:]


async def test_a_move_that_the_store_refuses_keeps_no_line_from_the_edges(room, monkeypatch):
    record_move = mock.AsyncMock(side_effect=UnavailableError("the store is full"))
    monkeypatch.setattr("dpsplit.counts.feed.setup_follower.record_move", record_move)
    async with run_first_service(room, CutNetwork()), room.run_scripted_edge() as worker:
        report_move(worker)
        await wait_until(lambda: record_move.await_count)
        await apply_layouts(room.operator, {"camera": (layout := CameraLayout(LAYOUT.lines))})
        await wait_until(lambda: layout in worker.layouts, timeout_s=30)
        await_count = record_move.await_count
        await wait_until(lambda: record_move.await_count > await_count)
