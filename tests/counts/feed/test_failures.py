"""F1 and F2, with a feed service that is a real process."""

import asyncio
import contextlib
import resource
import shutil
import subprocess
import time

import msgspec
import numpy as np
import pytest

from dpsplit.common.errors import PermissionDeniedError, UnavailableError
from dpsplit.counts.clients.feed_client import FeedReader, call_feed_service
from dpsplit.counts.feed.server import run_feed_service
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.privacy.layout import MOVED_STATUS
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol.feed_messages import READ_FRAMES, ReadFramesRequest
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.rpc_client import retry_unavailable
from tests.support.broker import requires_mosquitto, serve_broker, subscribe_to_topic
from tests.support.command import COMMAND
from tests.support.control_room import ControlRoom, poll_until, run_in_background
from tests.support.deployment import wait_until
from tests.support.feed import FIXED_CAMERA, WALK, ScriptedWorker


class LossyHandler:
    """Loses every other response of an edge to a feed service."""

    call_count = 0

    def wrap_handler(self, handler):
        async def handle_request(caller, request):
            response, self.call_count = await handler(caller, request), self.call_count + 1
            if self.call_count % 2:
                raise UnavailableError("the response was lost")
            return response

        return handle_request

    async def wait_for_reports(self):
        target_count = self.call_count + 12
        await wait_until(lambda: self.call_count >= target_count)


async def test_each_crossing_is_stored_once_across_kills_and_lost_responses(room):
    link = LossyHandler()
    async with room.run_scripted_edge(wrap_handler=link.wrap_handler) as worker:
        for index in range(5):
            worker.add_frames(WALK)
            await asyncio.sleep(0.25 * index)
            returned_count = await room.count_crossings()
            await room.kill_server()
            worker.add_frames(WALK)
            await room.start_server()
            assert returned_count <= await room.count_crossings() <= 2 * index + 2
        await poll_until(room.count_crossings, lambda count: count >= 10)
        await link.wait_for_reports()
    await room.kill_server()
    await room.start_server()
    assert await room.count_crossings() == 10


async def test_releases_that_two_edges_track_enter_the_feed_and_the_counts_once(room):
    frames, reader = [], FeedReader(room.monitor, "camera")
    async with room.run_scripted_edge("edge-0") as first, room.run_scripted_edge("edge-1") as second:
        await reader.start()
        first_cursor = (await room.call_method(READ_FRAMES, ReadFramesRequest("camera"))).cursor
        async with run_in_background(reader.run(frames.append)):
            first.add_frames(WALK)
            await wait_until(lambda: len(frames) == len(WALK))
            second.add_frames(2 * WALK)
            await wait_until(lambda: frames[-1].sequence == second.sequence)
        pages = [await room.call_method(READ_FRAMES, ReadFramesRequest("camera", first_cursor))]
        while pages[-1].frames:
            pages.append(await room.call_method(READ_FRAMES, ReadFramesRequest("camera", pages[-1].cursor)))
        await poll_until(room.count_crossings, lambda count: count >= 2)
        await asyncio.sleep(2.5)
        assert not (await room.call_method(READ_FRAMES, ReadFramesRequest("camera"))).frames  # for a new viewer
    assert [frame.sequence for page in pages for frame in page.frames] == list(range(1001, second.sequence + 1))
    assert await room.count_crossings() == 2


async def test_a_full_disk_delays_counts_and_loses_none(room):
    process_id = room.launcher.processes[Role.FEED, "feed"].process_id
    async with room.run_scripted_edge() as worker:
        limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE)
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (4096, limits[1]))
        worker.add_frames(2 * WALK)
        await poll_until(lambda: room.call_method(GET_HEALTH, Empty()), lambda health: health.problem)
        assert await room.count_crossings() == 0
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, limits)
        await poll_until(room.count_crossings, lambda count: count == 2)
    assert (await room.call_method(GET_HEALTH, Empty())).problem is None


async def test_an_edge_without_a_working_disk_counts_on_and_stores_its_reports_later(room):
    (obstacle := room.directory / "data" / "edge" / "edge-0" / "reports.sqlite").mkdir(parents=True)
    async with room.run_scripted_edge() as worker:
        for expected_count in (1, 2):
            worker.add_frames(WALK)
            await poll_until(room.count_crossings, expected_count.__eq__)
        obstacle.rmdir()
        worker.add_frames(WALK)
        await poll_until(room.count_crossings, lambda count: count == 3)
        await asyncio.sleep(2)
    await room.kill_server()
    shutil.rmtree(room.directory / "data" / "feed")
    async with room.run_scripted_edge():
        await room.start_server()
        assert await room.count_crossings() == 3


async def test_a_moved_camera_s_counts_stay_flagged_until_an_operator_acknowledges_the_alert(room):
    async def add_seconds(**options):
        """Return the observed seconds and the flagged ones, once the former have grown."""
        first_times = None
        while True:
            worker.add_frames(WALK[-1:] * 3, **options)
            await asyncio.sleep(0.2)
            response = await room.call_method(messages.QUERY_COUNTS, messages.CountsRequest([0, 2**30], "camera"))
            times = [sum(item.observed_s) for item in response.series[:1]] + [
                sum(item.flagged_s) for item in response.series[:1]
            ]
            first_times = first_times or times
            if times and times[0] >= first_times[0] + 4:
                return np.subtract(times, first_times).tolist()

    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK[-1:] * 200, status=MOVED_STATUS)
        await poll_until(room.fetch_camera, lambda camera: "moved" in [alert.kind for alert in camera.alerts])
        worker.add_frames(WALK[-1:] * 300)
        await add_seconds()
        observed_s, flagged_s = await add_seconds()
        assert flagged_s == observed_s
        await room.run_command("acknowledge", "camera")
        await add_seconds()
        await add_seconds()
        assert (await add_seconds())[1] == 0


async def test_a_recording_is_tracked_but_not_counted(room):
    recorded = ScriptedWorker(camera=msgspec.structs.replace(FIXED_CAMERA, is_recorded=True))
    async with (
        room.run_scripted_edge(worker=recorded),
        room.run_scripted_edge("edge-1", ScriptedWorker(sequence=9000)) as live,
    ):
        recorded.add_frames(3 * WALK)
        await asyncio.sleep(2)
        live.add_frames(WALK)
        assert await poll_until(room.count_crossings) == 1


async def test_a_service_whose_clock_is_a_year_ahead_deletes_nothing_and_counts_at_the_right_time(room):
    offset_s, start_minute = 365 * 86400, int(time.time() // 60)
    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        await poll_until(room.count_crossings)
        await room.kill_server()
        async with run_in_background(
            run_feed_service(room.build_runtime(Role.FEED, get_wall_time_s=lambda: time.time() + offset_s))
        ):
            await asyncio.sleep(3)
            worker.add_frames(WALK)
            await poll_until(room.count_crossings, lambda count: count == 2)
            request = messages.CountsRequest([start_minute, int(time.time() // 60) + 1], "camera")
            assert (await room.call_method(messages.QUERY_COUNTS, request)).series[0].values == [2]


async def test_a_start_on_a_full_disk_exits_with_status_1_and_a_damaged_file_with_2(room):
    await room.kill_server()
    path = room.directory / "data" / "feed" / "feed" / "feed.sqlite"

    async def run_service(file_size_limit):
        options = {"cwd": room.directory, "stderr": subprocess.PIPE, "text": True, "timeout": 60}
        command = ["prlimit", f"--fsize={file_size_limit}", *COMMAND, "serve", "feed"]
        result = await asyncio.to_thread(subprocess.run, command, **options)
        assert str(path) in result.stderr and "Traceback" not in result.stderr
        return result.returncode

    assert await run_service(0) == 1
    shutil.rmtree(path.parent)
    assert await run_service(0) == 1
    path.write_bytes(b"damaged" * 1000)
    assert await run_service("unlimited") == 2


async def test_a_device_reads_only_its_own_feed_and_only_until_it_is_revoked(room):
    await room.enroll_devices("other", "stolen")
    await room.run_command("revoke", "stolen")
    await call_feed_service(room.build_runtime(Role.DEVICE, "camera"), READ_FRAMES, ReadFramesRequest("camera"))
    for caller, device_id in (("other", "camera"), ("stolen", "stolen")):
        with pytest.raises(PermissionDeniedError):
            await call_feed_service(room.build_runtime(Role.DEVICE, caller), READ_FRAMES, ReadFramesRequest(device_id))


@requires_mosquitto
async def test_stored_crossings_reach_the_broker_once_from_two_services(tmp_path):
    room = ControlRoom(tmp_path, {"feed": {"port": next(generate_free_ports())}}, service_names=("feed", "second"))
    ScriptedWorker().add_frames(WALK)  # a first call compiles for longer than a subscriber may be silent
    async with (
        serve_broker(room, tmp_path),
        room.run_servers(),
        subscribe_to_topic(room, "dpsplit/crossings/+") as (_, received),
    ):
        await room.enroll_devices("camera")
        async with room.run_scripted_edge() as worker:
            await wait_until(
                lambda: sum("connected to" in path.read_text() for path in tmp_path.glob("logs/feed*")) == 2
            )
            worker.add_frames(WALK + WALK[::-1] + WALK[-5:])
            await wait_until(lambda: sum(len(message["crossings"]) for message in received) >= 2)
            await room.kill_server()
            shutil.rmtree(tmp_path / "data" / "feed" / "feed")
            await room.start_server()
            await asyncio.sleep(2)
    rows = [
        (item["device_id"], item["line"], item["class_name"], item["direction"])
        for message in received
        for item in message["crossings"]
    ]
    assert rows == [("camera", "gate", "pedestrian", "forward"), ("camera", "gate", "pedestrian", "backward")]


@pytest.mark.slow
@pytest.mark.parametrize("has_full_log", [False, True])
async def test_a_service_that_has_stopped_starts_and_answers_on_a_full_disk(room, has_full_log):
    prefix = ["unshare", "--user", "--map-root-user", "--mount"]
    if (await asyncio.to_thread(subprocess.run, [*prefix, "mount", "-t", "tmpfs", "none", room.directory])).returncode:
        pytest.skip("this user cannot mount a file system")
    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        await poll_until(room.count_crossings)
    await room.kill_server()
    (log_path := room.directory / "second.log").touch()
    if has_full_log:  # as after a kill, the log has pages beyond the end of the database's file
        (room.directory / "grow.py").write_text(
            "import os, sqlite3; connection = sqlite3.connect('data/feed/feed/feed.sqlite')\n"
            "connection.executescript('CREATE TABLE padding AS SELECT zeroblob(1000000)'); os._exit(0)"
        )
    script = """
        set -e; mv data/feed saved; mkdir data/feed; mount -t tmpfs -o size=32m none data/feed; cp -a saved/. data/feed
        "$@" 2>first.log & until grep -q "is ready" first.log; do kill -0 $!; sleep 0.1; done; kill $!; wait $! || true
        if [ -e grow.py ]; then "$1" grow.py; fi
        cat /dev/zero >data/feed/ballast || exec "$@" 2>second.log
    """
    process = await asyncio.create_subprocess_exec(
        *prefix, "sh", "-c", script, "sh", *COMMAND, "serve", "feed", cwd=room.directory
    )
    try:
        await wait_until(lambda: process.returncode is not None or "is ready" in log_path.read_text())
        assert process.returncode is None, log_path.read_text()
        assert await retry_unavailable(room.count_crossings) == 1
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
