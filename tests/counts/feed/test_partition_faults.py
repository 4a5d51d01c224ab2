"""F2 with partitions: every answer equals what the edges found, while partitions move and their services fail."""

import asyncio
import contextlib
import shutil
import sqlite3
import subprocess
import sys
import time
import tomllib

import pytest
import tomli_w

from dpsplit.administration.recovery.backup_file import read_header
from dpsplit.common.errors import UnavailableError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.configuration.endpoints import get_partition
from dpsplit.counts.feed import database, snapshots
from dpsplit.counts.feed.count_queries import query_counts
from dpsplit.counts.feed.server import run_feed_service
from dpsplit.counts.queries.cameras import apply_layouts, fetch_cameras
from dpsplit.counts.queries.counts import fetch_counts
from dpsplit.launcher.feed_setup import build_feed_service_table
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.count_messages import READ_HOUR, HourRequest
from dpsplit.protocol.identity import Role
from dpsplit.transport.network import Network
from dpsplit.transport.statement_relay import poll_servers
from tests.counts.feed.test_lost_disks import copy_disk, replace_disk
from tests.counts.feed.test_state import Service
from tests.support.broker import requires_mosquitto, serve_broker, subscribe_to_topic
from tests.support.command import start_command, wait_for_text
from tests.support.control_room import DEFAULT_ROLES, ControlRoom, poll_until, run_in_background
from tests.support.deployment import wait_until
from tests.support.feed import LAYOUT, WALK, ScriptedWorker
from tests.support.releases import FIXED_THIRD_RELEASE_COMMIT, extract_release

DEVICE_IDS = [f"camera-{index}" for index in range(8)]
HALVES = {"low": "0/2", "high": "1/2"}
HISTORY_HOUR_COUNT = 5
ALL_MINUTES = [0, 2**30]


def write_history(room, hours, name="feed", run_id=1):
    """Store one crossing per camera and hour, of an edge that no longer exists."""
    with database.open_writer(room.directory / "data" / "feed" / name / database.FILE_NAME) as connection:
        service = Service(connection)
        service.time_s, service.edge.run_id = time.time(), run_id
        for hour in hours:
            for device_id in DEVICE_IDS:
                service.edge.add_second(3600 * hour, [100 * hour + 50 * run_id], device_id=device_id, incarnation=0)
        service.store_reports(service.edge.reports, "earlier-edge")
        service.advance_time(0, 60)
        service.state.run_maintenance(service.time_s, 0)


def list_old_hours():
    return [int(time.time() // 3600) - 30 - index for index in range(HISTORY_HOUR_COUNT)]


def sum_crossings(series):
    totals = {}
    for item in series:
        if item.kind == "line":
            totals[item.device_id] = totals.get(item.device_id, 0) + sum(filter(None, item.values))
    return totals


async def fetch_totals(room):
    pages = [page async for page in fetch_counts(room.monitor, messages.CountsRequest(ALL_MINUTES))]
    return sum_crossings(item for page in pages for item in page.series)


async def fetch_service_totals(room, service, boundaries=ALL_MINUTES):
    """Return None if the service refuses."""
    with contextlib.suppress(UnavailableError):
        request = messages.CountsRequest(boundaries)
        response = await room.monitor.client.call_method(service, messages.QUERY_COUNTS, request, timeout_s=30)
        return sum_crossings(response.series)
    return None


class Ledger:
    """Compares each answer with the crossings that the edges have found, and with the earlier answers."""

    def __init__(self, room):
        self._room = room
        self.found = dict.fromkeys(DEVICE_IDS, HISTORY_HOUR_COUNT)
        self._returned = dict(self.found)

    def add_walk(self, worker, device_ids):
        for device_id in device_ids:
            self.found[device_id] += 1
        worker.add_frames(WALK)

    async def check_answer(self):
        lower_bounds = dict(self._returned)
        try:
            totals = await fetch_totals(self._room)
        except UnavailableError:
            return None
        assert all(lower_bounds[name] <= totals.get(name, 0) <= self.found[name] for name in DEVICE_IDS), totals
        self._returned = {name: max(self._returned[name], totals[name]) for name in DEVICE_IDS}
        return totals

    async def check_forever(self):
        while True:
            await self.check_answer()
            await asyncio.sleep(0.1)

    async def wait_for_counts(self, device_ids=DEVICE_IDS):
        await poll_until(
            self.check_answer, lambda totals: totals and all(totals[n] == self.found[n] for n in device_ids)
        )


def remove_service(room, name):
    path = room.directory / "dpsplit.toml"
    table = tomllib.loads(path.read_text())
    table["feed_services"] = [item for item in table["feed_services"] if item["name"] != name]
    path.write_text(tomli_w.dumps(table))


async def publish_removal(room):
    """Return False if the command asks to be repeated, because a replica was not current at that moment."""
    try:
        return bool(await room.run_command("fleet", "publish", "--yes"))
    except AssertionError as error:
        if "repeat this" not in str(error):
            raise
        return False


async def has_service_names(room, expected_names):
    await poll_servers(room.monitor, room.configuration.accountants)
    return {item.name for item in room.monitor.fleet.get_endpoints(Role.FEED)} == expected_names


@pytest.mark.slow
@requires_mosquitto
async def test_every_answer_is_right_while_a_service_is_split_and_its_parts_fail(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.counts.reporting.publication_rights._PUBLISHER_TIMEOUT_S", 3)
    ScriptedWorker().add_frames(WALK)  # a first call compiles for longer than a subscriber may be silent
    cut_names = set()

    def cut_services(handler):
        async def handle_call(caller, request):
            if caller.name in cut_names:
                raise UnavailableError("the link is cut")
            return await handler(caller, request)

        return handle_call

    room = ControlRoom(tmp_path, {"feed": {"port": next(generate_free_ports())}})
    write_history(room, hours := list_old_hours())
    names, ledger = [f"{name}-{index}-of-2" for name in "ab" for index in range(2)], Ledger(room)
    first_ids, second_ids = DEVICE_IDS[::2], DEVICE_IDS[1::2]
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(serve_broker(room, tmp_path))
        await stack.enter_async_context(room.run_servers())
        _, events = await stack.enter_async_context(subscribe_to_topic(room, "dpsplit/crossings/+"))
        await room.enroll_devices(*DEVICE_IDS)
        first = await stack.enter_async_context(room.run_scripted_edge("edge-0", ScriptedWorker(first_ids)))
        second_edge = room.run_scripted_edge("edge-1", ScriptedWorker(second_ids), wrap_handler=cut_services)
        second = await stack.enter_async_context(second_edge)
        await stack.enter_async_context(run_in_background(ledger.check_forever()))

        async def count_walk():
            ledger.add_walk(first, first_ids)
            await ledger.wait_for_counts(first_ids)

        ledger.add_walk(second, second_ids)
        await ledger.wait_for_counts()
        cut_names.update(["feed", *names])
        ledger.add_walk(second, second_ids)  # its report arrives after the move
        for name in "ab":
            await room.run_command("feed", "init", "--name", name, "--partitions", 2)
        await room.start_server(name="a-0-of-2")
        await room.kill_server(name="a-0-of-2")  # during its first copy
        await room.run_command("fleet", "publish", "--yes")
        await room.start_server(name="a-0-of-2")
        await count_walk()
        remove_service(room, "feed")
        assert "has all counts of feed yet" in await room.run_command("fleet", "publish", "--yes", expected_status=1)
        await asyncio.gather(*(room.start_server(name=name) for name in names[1:]))
        services = load_configuration(tmp_path).feed_services
        for service in services:
            await poll_until(lambda service=service: fetch_service_totals(room, service))
        ledger.add_walk(first, first_ids)
        await ledger.wait_for_counts(first_ids)
        await poll_until(lambda: publish_removal(room))
        await poll_until(lambda: has_service_names(room, set(names)))
        await count_walk()
        await replace_disk(room, "feed")
        old_disk = await copy_disk(room, "a-1-of-2")
        cut_names.clear()
        await ledger.wait_for_counts()
        await replace_disk(room, "a-0-of-2")
        await replace_disk(room, "a-1-of-2", old_disk)
        await count_walk()
        await asyncio.gather(*(room.start_server(name=name) for name in names[:2]))
        await count_walk()
        for service in services:
            expected = {name: count for name, count in ledger.found.items() if get_partition(service).has_device(name)}
            assert await poll_until(lambda service=service: fetch_service_totals(room, service)) == expected
        with contextlib.closing(
            sqlite3.connect(tmp_path / "data/feed/b-0-of-2" / database.FILE_NAME, 60)
        ) as connection:
            connection.executescript("UPDATE copied_counts SET records = x'00'")
        await room.kill_server(name="b-1-of-2")
        await count_walk()
        minutes = [60 * hours[1], 60 * hours[1] + 1]
        assert await fetch_service_totals(room, services[2], minutes) is None
        assert await fetch_totals(room) == ledger.found

        def list_event_keys():
            return [(item["device_id"], item["sequence"]) for message in events for item in message["crossings"]]

        expected_event_count = sum(ledger.found.values()) - HISTORY_HOUR_COUNT * len(DEVICE_IDS)
        await poll_until(lambda: asyncio.sleep(0, len(set(list_event_keys()))), expected_event_count.__eq__)


class SnapshotNetwork(Network):
    """Holds the pages of a snapshot from its first coverage on, until `is_released` is set."""

    def __init__(self):
        self.is_holding, self.is_released = False, asyncio.Event()

    async def exchange(self, endpoint, method_name, request, send):
        if method_name != snapshots.READ_SNAPSHOT.name:
            return await send()
        if self.is_holding:
            await self.is_released.wait()
        response = await send()
        self.is_holding |= "coverage" in decode_message(response, snapshots.SnapshotPage).tables
        return response


async def test_a_service_answers_for_the_newest_hour_of_an_unfinished_snapshot_and_for_no_other(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshots, "_PAGE_TIMEOUT_S", 300)
    room, network = ControlRoom(tmp_path, service_names=("feed", "second")), SnapshotNetwork()
    write_history(room, hours := [int(time.time() // 3600) - age for age in (3, 4, 5)])
    second = room.configuration.feed_services[1]
    async with room.run_servers(DEFAULT_ROLES[:2]):
        await room.start_server()
        async with run_in_background(run_feed_service(room.build_runtime(Role.FEED, "second", network=network))):
            newest_minutes = [60 * hours[0], 60 * hours[0] + 60]
            totals = await poll_until(lambda: fetch_service_totals(room, second, newest_minutes))
            assert totals == dict.fromkeys(DEVICE_IDS, 1)
            assert await fetch_service_totals(room, second, [60 * hours[1], newest_minutes[1]]) is None
            network.is_released.set()
            assert await poll_until(lambda: fetch_service_totals(room, second)) == dict.fromkeys(DEVICE_IDS, 3)


# Each camera has had 20 sessions in 40 hours. The edge also has a session that repeats the first one's crossing.
RELEASED_PROGRAM = """
import sys, time
from pathlib import Path
from dpsplit.edge.reporting.report_log import ReportLog
from dpsplit.feed import database
from tests.feed import test_state

test_state.START_MINUTE = int(time.time() // 60) - 40 * 60
with database.open_writer(Path(sys.argv[1], "feed", "feed", "feed.sqlite")) as connection:
    service = test_state.Service(connection)
    for index, session in enumerate([*range(21), 0]):
        for device_id in sys.argv[2:]:
            service.edge.add_second(service.time_s, [100 * session + 50], device_id=device_id, session_epoch=index)
        if index < 20:
            service.store_reports(service.edge.reports)
            service.advance_time(7100)
ReportLog(Path(sys.argv[1], "edge", "edge-0")).write_changes(service.edge.reports[-30:], b"", {})
"""


async def test_the_counts_and_claims_of_the_last_release_reach_each_part_whole(tmp_path):
    room = ControlRoom(tmp_path / "fleet", service_names=("feed", *HALVES), partitions=HALVES)
    options = extract_release(FIXED_THIRD_RELEASE_COMMIT, tmp_path)
    command = [sys.executable, "-c", RELEASED_PROGRAM, room.directory / "data", *DEVICE_IDS]
    await asyncio.to_thread(subprocess.run, command, cwd=tmp_path, check=True, **options)
    async with room.run_servers(DEFAULT_ROLES[:2]):
        await room.start_server()
        await asyncio.gather(*(room.start_server(name=name) for name in HALVES))
        async with room.run_scripted_edge(has_layout=False):
            for service in room.configuration.feed_services:
                expected = dict.fromkeys(filter(get_partition(service).has_device, DEVICE_IDS), 21)
                await poll_until(
                    lambda item=service: fetch_service_totals(room, item),
                    lambda totals, expected=expected: totals == expected,
                )


async def test_commands_merge_the_partitions_that_one_serve_command_runs(tmp_path):
    room = ControlRoom(tmp_path, service_names=HALVES, partitions=HALVES)
    log_path = tmp_path / "serve.log"
    async with room.run_servers(DEFAULT_ROLES[:2]):
        with start_command("serve", "feed", log_path=log_path, cwd=tmp_path):
            await asyncio.to_thread(wait_for_text, log_path, "is ready", count=2)
            await room.enroll_devices(*DEVICE_IDS)
            async with room.run_scripted_edge(worker=ScriptedWorker(DEVICE_IDS)) as worker:
                await wait_until(lambda: len(worker.layouts) >= len(DEVICE_IDS))
                worker.add_frames(WALK)
                await poll_until(lambda: fetch_totals(room), dict.fromkeys(DEVICE_IDS, 1).__eq__)
            assert [await room.count_crossings(device_id) for device_id in DEVICE_IDS] == [1] * len(DEVICE_IDS)
            page = await room.call_method(messages.LIST_CAMERAS, messages.CamerasRequest(offset=2, limit=3))
            assert [camera.device_id for camera in page.cameras] == DEVICE_IDS[2:5]
            assert page.match_count == sum(page.state_counts.values()) == len(DEVICE_IDS)
            cameras = (await fetch_cameras(room.monitor, messages.CamerasRequest(limit=3))).cameras
            assert [camera.device_id for camera in cameras] == DEVICE_IDS
            assert (
                await apply_layouts(room.operator, dict.fromkeys(DEVICE_IDS[1:], messages.CameraLayout()))
                == DEVICE_IDS[1:]
            )
            assert await room.call_method(messages.GET_LAYOUTS, messages.LayoutsRequest()) == {DEVICE_IDS[0]: LAYOUT}


async def test_a_lost_disk_answers_for_the_hours_that_it_has_copied_newest_first(tmp_path):
    hours, requested_hours, is_released = list_old_hours(), [], asyncio.Event()

    class SlowNetwork(Network):
        async def exchange(self, endpoint, method_name, request, send):
            if method_name == READ_HOUR.name:
                requested_hours.append(decode_message(request, HourRequest).hour)
                if requested_hours[-1] == hours[2]:
                    await is_released.wait()
            return await send()

    room = ControlRoom(tmp_path, service_names=("feed", "second"))
    write_history(room, hours, "second")
    service = room.configuration.feed_services[0]
    async with room.run_servers(DEFAULT_ROLES[:2]), contextlib.AsyncExitStack() as stack:
        await room.start_server(name="second")
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("dpsplit.counts.feed.catch_up._PAGE_TIMEOUT_S", 600)
            await stack.enter_async_context(
                run_in_background(run_feed_service(room.build_runtime(Role.FEED, network=SlowNetwork())))
            )
            await wait_until(lambda: len(requested_hours) == 2)
        assert requested_hours == hours[1:3]  # the snapshot has the last hour of the absent edge
        totals = await poll_until(lambda: fetch_service_totals(room, service, [60 * hours[1], 2**30]))
        assert totals == dict.fromkeys(DEVICE_IDS, 2) and await fetch_service_totals(room, service) is None
        assert await fetch_totals(room) == dict.fromkeys(DEVICE_IDS, len(hours))
        is_released.set()
        assert await poll_until(lambda: fetch_service_totals(room, service)) == dict.fromkeys(DEVICE_IDS, len(hours))


async def test_a_backup_with_a_base_has_only_changed_hours_and_restores_into_other_partitions(tmp_path):
    room, hours = ControlRoom(tmp_path), list_old_hours()
    write_history(room, hours)
    async with room.run_servers((*DEFAULT_ROLES[:2], Role.COORDINATOR)):
        await room.run_command("backup", "monday")
        write_history(room, hours[:1], run_id=2)  # a late report
        await room.run_command("backup", "tuesday", "--base", "monday")
        result = await room.run_command("backup", "wednesday", "--base", "tuesday", "--json")
    assert result["earlier_files"] == ["tuesday", "monday"]
    assert [read_header(tmp_path / name).count_page_count for name in ("monday", "tuesday", "wednesday")] == [5, 1, 0]
    path = tmp_path / "dpsplit.toml"
    tables = [build_feed_service_table(*item) for item in HALVES.items()]
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | {"feed_services": tables}))
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "tuesday").rename(tmp_path / "moved")
    assert "tuesday" in await room.run_command("feed", "restore", "wednesday", expected_status=1)
    assert read_stored_totals(tmp_path) == dict.fromkeys(DEVICE_IDS, len(hours))
    (tmp_path / "moved").rename(tmp_path / "tuesday")
    assert await room.run_command("feed", "restore", "wednesday", "--json") == {"merged_into": "low, high"}
    assert read_stored_totals(tmp_path) == dict.fromkeys(DEVICE_IDS, len(hours) + 1)


def read_stored_totals(directory):
    series = []
    for name in HALVES:
        with database.open_reader(directory / "data" / "feed" / name / database.FILE_NAME) as reader:
            series += query_counts(reader, messages.CountsRequest(ALL_MINUTES)).series
    return sum_crossings(series)
