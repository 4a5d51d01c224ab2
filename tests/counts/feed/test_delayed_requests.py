"""Requests, reports and disk calls that arrive or end late."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from dpsplit.common.errors import ConflictError, UnavailableError
from dpsplit.counts.feed import server, state_thread
from dpsplit.counts.feed.cameras import CameraTable
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.feed_messages import REPORT_LIVENESS, LivenessReport, StreamLiveness
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import ALL_CAMERAS
from tests.support.control_room import poll_until
from tests.support.feed import LAYOUT, WALK, ScriptedWorker


@pytest.mark.parametrize("is_delivered", [True, False])
async def test_a_late_copy_of_a_change_overwrites_no_later_change(room, monkeypatch, is_delivered):
    calls, call_method = [], room.operator.client.call_method

    async def record_call(endpoint, method, request, **options):
        if method is messages.CHANGE_CAMERAS:
            calls.append((endpoint, method, request))
            if not is_delivered:
                return []
        return await call_method(endpoint, method, request, **options)

    with monkeypatch.context() as patch:
        patch.setattr(room.operator.client, "call_method", record_call)
        await apply_layouts(room.operator, {"camera": CameraLayout(LAYOUT.lines)})
    await apply_layouts(room.operator, {"camera": LAYOUT})
    with contextlib.suppress(ConflictError):
        await call_method(*calls[0], timeout_s=30)
    assert await room.call_method(messages.GET_LAYOUTS, messages.LayoutsRequest()) == {"camera": LAYOUT}


async def test_a_late_liveness_report_replaces_no_newer_state(room):
    async def send_report(age_s):
        time_s = time.time() - age_s
        stream = StreamLiveness("camera", 1, time_s, time_s, 10, 1, "clear", "", False, 1, 10)
        report = LivenessReport(1, 0, [stream], [], uptime_s=100 - age_s)
        await edge.client.call_method(room.configuration.feed_services[0], REPORT_LIVENESS, report, timeout_s=30)
        return time_s

    edge = room.build_runtime(Role.EDGE, "edge-0")
    time_s = await send_report(0)
    with contextlib.suppress(UnavailableError):
        await send_report(26)
    assert (await room.fetch_camera()).last_release_at_s == time_s


@pytest.mark.parametrize(
    ("reports", "expected_restart_count"),
    [
        ([(1, 100, True), (2, 0.01, True), (1, 100.001, False), (2, 0.2, True)], 1),
        ([(2, 0.1, True), (1, 100, True), (2, 0.2, True)], None),  # a late first report must not exclude run 2
    ],
)
async def test_a_late_liveness_report_of_an_earlier_run_records_no_restart(room, reports, expected_restart_count):
    edge, results = room.build_runtime(Role.EDGE, "edge-0"), []
    for run_id, uptime_s, _ in reports:
        await asyncio.sleep(0.05)
        report = LivenessReport(run_id, 0, [], [], uptime_s=uptime_s)
        try:
            await edge.client.call_method(room.configuration.feed_services[0], REPORT_LIVENESS, report, timeout_s=30)
            results.append(True)
        except UnavailableError:
            results.append(False)
    if expected_restart_count is not None:
        incidents = await room.call_method(messages.LIST_INCIDENTS, messages.IncidentsRequest())
        assert sum((item.name, item.kind) == ("edge-0", "restart") for item in incidents) == expected_restart_count
    assert results == [is_accepted for _, _, is_accepted in reports]


async def test_unread_reports_arrive_after_later_ones_that_an_edge_served_from_memory(room):
    async with room.run_scripted_edge() as worker:
        worker.add_frames(2 * WALK)
        await poll_until(room.count_crossings, lambda count: count == 2)
    await room.kill_server()
    (room.directory / "data" / "feed").rename(room.directory / "lost")
    path = room.directory / "data" / "edge" / "edge-0"
    hidden_path = path.rename(room.directory / "hidden")
    (path / "reports.sqlite").mkdir(parents=True)
    await room.start_server()
    async with room.run_scripted_edge(worker=ScriptedWorker(sequence=5000)) as worker:
        worker.add_frames(WALK)
        await poll_until(room.count_crossings, lambda count: count == 1)
        path.rename(room.directory / "unusable")
        hidden_path.rename(path)
        await poll_until(room.count_crossings, lambda count: count == 3, 40)


async def test_a_service_whose_disk_hangs_is_unhealthy(monkeypatch, tmp_path):
    monkeypatch.setattr(state_thread, "_MIN_HANG_DURATION_S", 0, raising=False)
    has_started, is_released = threading.Event(), threading.Event()
    with ThreadPoolExecutor(1) as executor:
        thread = state_thread.StateThread(
            SimpleNamespace(table=CameraTable({}, 0), partition=ALL_CAMERAS, get_time_s=None), executor
        )
        runtime = SimpleNamespace(name="feed", data_directory=tmp_path, configuration=SimpleNamespace(feed=None))
        task = asyncio.create_task(thread.run_function(lambda: (has_started.set(), is_released.wait())))
        await asyncio.to_thread(has_started.wait)
        try:
            with pytest.raises(UnavailableError, match="has not answered"):
                await server._FeedService(runtime, thread, None)._check_health()
        finally:
            is_released.set()
            await task
