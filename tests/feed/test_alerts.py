"""Alerts last until they are acknowledged, whatever services and clocks do."""

import asyncio
import shutil

from dpsplit.privacy.layout import MOVED_STATUS
from dpsplit.protocol.count_messages import READ_REPORTS, ReadReportsRequest
from dpsplit.protocol.identity import Role
from dpsplit.store.client import connect_store
from tests.feed.test_state import open_service
from tests.support.control_room import poll_until
from tests.support.feed import WALK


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
