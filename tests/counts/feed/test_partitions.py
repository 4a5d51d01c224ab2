"""Partitions without processes: their reports, layouts, publication rights, snapshots and copied hours."""

import contextlib
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.configuration.deployment import load_configuration
from dpsplit.counts.feed import camera_setups, count_copies, count_records, database, layout_supply, snapshots
from dpsplit.counts.feed.count_queries import query_counts
from dpsplit.counts.feed.state_thread import StateThread
from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput
from dpsplit.counts.reporting.layout_copy import LayoutCopy, LayoutSubscription
from dpsplit.counts.reporting.liveness_queue import LivenessQueue, distribute_items
from dpsplit.counts.reporting.report_log import ReportLog
from dpsplit.counts.reporting.report_outbox import ReportOutbox
from dpsplit.launcher.feed_setup import add_feed_service, parse_partitions
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import ChangeRequest, CountsRequest
from dpsplit.protocol.count_messages import HourRequest, NumberedReport, ReadReportsRequest, decompress_report
from dpsplit.protocol.feed_messages import FramePart
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition, find_missing_partition, hash_device, select_outermost
from dpsplit.protocol.report_partitions import select_partition
from dpsplit.store.interface import Entry
from tests.counts.feed.test_state import START_MINUTE, Edge, open_service
from tests.support.control_room import ControlRoom
from tests.support.feed import LAYOUT, WALK, ScriptedWorker

HALVES = Partition(0, 2), Partition(1, 2)
DEVICE_IDS = [f"camera-{index}" for index in range(12)]


def add_fleet_second(edge, time_s, sequence, device_ids=DEVICE_IDS):
    for device_id in device_ids:
        edge.add_second(time_s, [sequence], device_id=device_id)


def query_series(service, partition=ALL_CAMERAS):
    request = CountsRequest(list(range(START_MINUTE, START_MINUTE + 300, 30)))
    return [item for item in query_counts(service.connection, request).series if partition.has_device(item.device_id)]


def select_reports(reports, partition):
    return [NumberedReport(item.run_id, item.number, select_partition(item.content, partition)) for item in reports]


def test_the_hash_of_a_device_is_its_crc_32():
    assert hash_device("123456789") == 0xCBF43926  # the check value of CRC-32


def test_outermost_partitions_are_disjoint_and_a_missing_one_is_named():
    partitions = [Partition(0, 2), Partition(2, 4), Partition(1, 4)]
    assert select_outermost(partitions) == [Partition(0, 2), Partition(1, 4)]
    assert find_missing_partition(partitions) == Partition(3, 4)
    assert find_missing_partition([*partitions, Partition(3, 4)]) is None


@pytest.mark.parametrize("count", [2, 16])
def test_the_parts_of_reports_give_each_partition_its_counts_and_the_whole_coverage(count):
    with open_service() as whole:
        add_fleet_second(whole.edge, whole.time_s, 100)
        add_fleet_second(whole.edge, whole.time_s + 3600, 200, DEVICE_IDS[:1])
        whole.store_reports(whole.edge.reports)
        assert sum(item.values[0] or 0 for item in query_series(whole) if item.kind == "line") == len(DEVICE_IDS)
        for partition in (Partition(index, count) for index in range(count)):
            with open_service() as part:
                part.store_reports(select_reports(whole.edge.reports, partition))
                assert query_series(part) == query_series(whole, partition)
                coverages = [count_copies.read_coverage(item.connection, 0)[1] for item in (part, whole)]
                assert coverages[0] == coverages[1]


def test_a_database_refuses_another_partition(tmp_path):
    with database.open_writer(tmp_path / database.FILE_NAME):
        pass
    with pytest.raises(InvalidInputError, match='holds partition "0/1"'):
        database.open_writer(tmp_path / database.FILE_NAME, HALVES[0]).__enter__()


@pytest.mark.parametrize(
    ("texts", "count", "message"),
    [([], 3, "power of two"), (["2/2"], None, "INDEX"), (["half"], None, "3/8"), (["0/1"], None, "only be split")],
)
def test_feed_init_refuses_an_invalid_partition_and_changes_nothing(tmp_path, texts, count, message):
    room = ControlRoom(tmp_path, service_names=("a", "b"), partitions={"a": "0/2", "b": "1/2"})
    with pytest.raises(InvalidInputError, match=message):
        add_feed_service(tmp_path, "new", parse_partitions(texts, count))
    assert load_configuration(tmp_path).feed_services == room.configuration.feed_services


def test_feed_init_replicates_every_partition_and_a_configuration_needs_all(tmp_path):
    ControlRoom(tmp_path, service_names=("a", "b"), partitions={"a": "0/2", "b": "1/2"})
    add_feed_service(tmp_path, "copy", host="feed.example", port=7000)
    services = load_configuration(tmp_path).feed_services[2:]
    assert [(item.name, item.partition, item.port) for item in services] == [
        ("copy-0-of-2", "0/2", 7000),
        ("copy-1-of-2", "1/2", 7001),
    ]
    path = tmp_path / "dpsplit.toml"
    path.write_text(path.read_text().replace('"1/2"', '"1/4"'))
    with pytest.raises(InvalidInputError, match='partition = "3/4"'):
        load_configuration(tmp_path)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_each_half_publishes_exactly_the_reports_that_the_whole_has_not(tmp_path, is_restarted):
    async def read_granted_numbers(partition, stored_number):
        numbers, publisher_id = set(), partition.count + partition.index
        for _ in range(2):  # a transfer follows in the second response
            request = ReadReportsRequest(True, 2**16, {1: stored_number}, publisher_id, partition=partition)
            response = await outbox.read_reports(request)
            for report in (*response.reports, *response.transferred_reports):
                assert len(decompress_report(report.content).crossings) == partition.has_device("camera")
                numbers |= {report.number} if report.should_publish else set()
        return numbers

    edge = Edge()
    for sequence in range(5):
        edge.add_second(60 * START_MINUTE, [100 * sequence])
    with contextlib.closing(ReportLog(tmp_path)) as log:
        log.write_changes(edge.reports[:2], b"", {})
        log.read_reports(ReadReportsRequest(can_publish=True), 1)
        log.write_changes(edge.reports[2:], b"", {})
    for _ in range(1 + is_restarted):
        with contextlib.closing(ReportOutbox(tmp_path)) as outbox:
            await outbox.read_saved_state()
            assert await read_granted_numbers(HALVES[0], 4) == {3, 4, 5}
            assert await read_granted_numbers(HALVES[1], 1) == {3, 4, 5}


def test_a_full_disk_deletes_only_reports_that_every_partition_has_stored(tmp_path):
    with contextlib.closing(ReportLog(tmp_path)) as log:
        log.write_changes([NumberedReport(1, number, b"report") for number in range(1, 6)], b"", {})
        for partition, stored_number, expected_first_number in (HALVES[0], 4, 1), (HALVES[1], 2, 3):
            log.read_reports(ReadReportsRequest(stored_numbers={1: stored_number}, partition=partition))
            log._delete_stored_reports()
            assert log.read_reports(ReadReportsRequest()).reports[0].number == expected_first_number


def transfer_layouts(supply, copy, subscription):
    """Exchange reports until nothing is due, losing every other response. Return the devices that were sent."""
    sent_ids = set()
    for index in range(20):
        if not supply.get_subscription_id("edge"):
            supply.start_subscription("edge")
            copy.restart_subscription(subscription, supply.get_subscription_id("edge"))
        supply.record_checksums("edge", copy.take_checksums(subscription))
        layouts = supply.select_due_layouts("edge")
        sent_ids.update(layouts)
        if index % 2:
            copy.update_layouts(layouts)
    assert not layouts
    return sent_ids


@pytest.mark.parametrize("is_large_fleet", [False, True])
def test_an_edge_gets_only_changed_layouts_and_in_a_large_fleet_only_its_own(monkeypatch, is_large_fleet):
    monkeypatch.setattr(layout_supply, "MAX_BROADCAST_CAMERA_COUNT", 100 if is_large_fleet else 10_000)
    layouts = {f"camera-{index}": bytes(500) for index in range(3000)}
    supply, copy, subscription = layout_supply.LayoutSupply(ALL_CAMERAS), LayoutCopy(), LayoutSubscription(ALL_CAMERAS)
    copy.subscriptions.append(subscription)
    supply.update_layouts(layouts)
    copy.request_layouts(["camera-1", "new"])
    assert transfer_layouts(supply, copy, subscription) == ({"camera-1"} if is_large_fleet else layouts.keys())
    changes = {"camera-1": b"own", "camera-2": b"other", "new": b"first"}
    supply.update_layouts(layouts | changes)
    expected_ids = {"camera-1", "new"} if is_large_fleet else changes.keys()
    assert transfer_layouts(supply, copy, subscription) == expected_ids
    assert all(copy.layouts[device_id] == changes[device_id] for device_id in expected_ids)
    restarted_supply = layout_supply.LayoutSupply(ALL_CAMERAS)
    restarted_supply.update_layouts(layouts | changes | {"new": b"second"})
    assert transfer_layouts(restarted_supply, copy, subscription) == {"new"}


def test_a_watched_camera_s_frames_reach_only_its_partition():
    worker = ScriptedWorker(DEVICE_IDS)
    worker.feed.run_command(command := FeedCommand(0.0, watched_device_ids=DEVICE_IDS), {})
    worker.add_frames(WALK)
    output = decode_message(worker.feed.run_command(command, {}), FeedOutput)
    queues = {partition: LivenessQueue(partition=partition) for partition in (*HALVES, ALL_CAMERAS)}
    distribute_items(queues.values(), [], output.frame_parts)
    for partition, queue in queues.items():
        parts = [decode_message(content, FramePart) for content in queue.take_frame_parts()]
        frame_ids = {frame.device_id for part in parts for frame in part.frames}
        picture_ids = {device_id for part in parts for device_id in part.pictures}
        assert frame_ids == picture_ids == set(filter(partition.has_device, DEVICE_IDS))


class MemoryStore:
    def __init__(self):
        self.entries, self._revision = {}, 0

    async def get_entry(self, key):
        return self.entries.get(key)

    async def commit_transaction(self, transaction):
        self._revision += 1
        self.entries |= {key: Entry(value, self._revision) for key, value in transaction.puts.items()}
        return self._revision

    async def scan_prefix(self, prefix):
        return {key: entry for key, entry in self.entries.items() if key.startswith(prefix)}

    def list_changes(self):
        return {key: entry for key, entry in self.entries.items() if key.startswith(camera_setups.CHANGE_PREFIX)}


@pytest.mark.parametrize("first_entries", [{}, {"feed/changes/-0": Entry(b"an earlier token", 1)}])
async def test_the_history_of_changes_names_the_changed_cameras_or_none(monkeypatch, first_entries):
    async def change_layouts(device_ids, layout):
        await camera_setups.change_cameras(store, "ana", ChangeRequest(dict.fromkeys(device_ids, layout)), {}, 0)
        return store.list_changes()

    monkeypatch.setattr(camera_setups, "_CHANGE_KEY_COUNT", 1)
    store = MemoryStore()
    store.entries |= first_entries
    first = await change_layouts(["a"], LAYOUT)
    await change_layouts(["b"], LAYOUT)
    second = await change_layouts(["c"], LAYOUT)
    assert camera_setups.find_changed_devices(first_entries, second) == {"a", "b", "c"}
    assert camera_setups.find_changed_devices(first, second) == {"b", "c"}
    assert camera_setups.find_changed_devices(second, second) == set()
    assert camera_setups.find_changed_devices(second, first) is None  # a restore
    third = await change_layouts([f"camera-{index}" for index in range(100)], CameraLayout(LAYOUT.lines))
    assert camera_setups.find_changed_devices(second, third) is None


async def test_a_partition_reads_the_changes_of_exactly_those_that_overlap_it():
    store = MemoryStore()
    partitions = [Partition(index, count) for count in (1, 2, 4, 8) for index in range(count)]
    for partition in partitions:
        request = ChangeRequest({f"{partition.index}-of-{partition.count}": LAYOUT})
        await camera_setups.change_cameras(store, "ana", request, {}, 0, partition)
    for partition in partitions:
        device_ids = camera_setups.find_changed_devices({}, await camera_setups.read_change_entries(store, partition))
        assert device_ids == {f"{item.index}-of-{item.count}" for item in partitions if item.overlaps(partition)}


def get_path(service):
    return Path(service.connection.execute("PRAGMA database_list").fetchone()[2])


async def copy_snapshot(source, target, partition, *, failing_page_index=None):
    readers, requests = snapshots.SnapshotReaders(get_path(source), lambda: source.time_s), []

    async def call_method(peer, method, request, timeout_s):
        if len(requests) == failing_page_index:
            raise UnavailableError("the link is cut")
        requests.append(request)
        reader = readers.open_reader(request)
        page = next(reader)
        readers.keep_reader(page.cursor, reader)
        return decode_message(encode_message(page), method.response_type)

    with ThreadPoolExecutor(1) as executor:
        client, peers = SimpleNamespace(call_method=call_method), [SimpleNamespace(name="peer")]
        await snapshots.copy_snapshot(client, StateThread(target.state, executor), peers, partition)
    return len(requests)


def fill_all_tables(service):
    """Store archived, recent and pending counts, with one report of the first hour left for later."""
    for index, duration_s in enumerate([7200, 100, 0]):
        add_fleet_second(service.edge, service.time_s, 100 * (index + 1))
        service.store_reports([report for report in service.edge.reports if report.number != 3])
        service.advance_time(duration_s)


@pytest.mark.parametrize("partition", [ALL_CAMERAS, *HALVES])
async def test_late_and_repeated_reports_add_exactly_to_a_snapshot(partition):
    with open_service() as source, open_service() as target:
        fill_all_tables(source)
        await copy_snapshot(source, target, partition)
        assert query_series(target) == query_series(source, partition) and target.state.gaps == {1: [(3, 3)]}
        late_edge = Edge(2)
        for sequence in 101, 900:  # the first repeats a crossing of the other session
            add_fleet_second(late_edge, 60 * START_MINUTE, sequence, DEVICE_IDS[3:])
        for reports in source.edge.reports, late_edge.reports:
            source.store_reports(reports)
            target.store_reports(select_reports(reports, partition))
        assert query_series(target) == query_series(source, partition)
        totals = [sum(filter(None, item.values)) for item in query_series(source) if item.kind == "line"]
        assert sorted(filter(None, totals)) == [3] * 3 + [4] * 9


def test_a_row_is_verified_with_and_without_its_crc():
    content = count_records.compress_records(np.ones(100, count_records.RECORD_DTYPE))
    count_records.check_compressed_contents([content, content[:-4]])
    for row in content, content[:-4]:
        with pytest.raises(InvalidInputError):
            count_records.check_compressed_contents([row[:20] + bytes([row[20] ^ 1]) + row[21:]])


async def test_an_edge_that_returns_after_days_adds_exactly_to_the_minute_of_its_last_stored_report():
    with open_service() as source, open_service() as target:
        for sequence in 100, 200, 300:
            source.edge.add_second(source.time_s, [sequence])
        source.store_reports(source.edge.reports[:2])
        source.advance_time(40 * 3600)
        await copy_snapshot(source, target, ALL_CAMERAS)
        target.copy_counts(source)
        target.store_reports(source.edge.reports)
        assert target.query_gate().values == [3]


async def test_a_snapshot_that_fails_at_any_page_leaves_no_count_to_be_doubled():
    with open_service() as source:
        fill_all_tables(source)
        source.store_reports(source.edge.reports)
        with open_service() as target:
            page_count = await copy_snapshot(source, target, ALL_CAMERAS)
        for index in range(page_count):
            with open_service() as target:
                await copy_snapshot(source, target, ALL_CAMERAS, failing_page_index=index)
                assert target.connection.execute("SELECT * FROM coverage").fetchall() == []
                target.store_reports(source.edge.reports)
                assert [item.values for item in query_series(target) if any(item.values)] == [
                    item.values for item in query_series(source) if any(item.values)
                ]


@pytest.mark.parametrize("table", ["pending_counts", "recent_counts", "archived_counts"])
async def test_a_damaged_row_enters_no_snapshot(table):
    with open_service() as source, open_service() as target:
        fill_all_tables(source)
        source.connection.execute(f"UPDATE {table} SET records = zeroblob(length(records))")
        await copy_snapshot(source, target, ALL_CAMERAS)
        assert not query_series(target) and not target.state.read_stored_numbers("edge-0")


def test_a_closed_hour_is_copied_as_it_is_unless_it_is_damaged():
    def read_rows(service, table):
        return sorted(service.connection.execute(f"SELECT * FROM {table} WHERE hour = ?", [START_MINUTE // 60]))

    with open_service() as source, open_service() as target:
        fill_all_tables(source)
        target.copy_counts(source)
        assert read_rows(target, "copied_counts") == read_rows(source, "archived_counts") != []
        source.connection.execute("UPDATE archived_counts SET records = ?", [sqlite3.Binary(b"damaged")])
        with pytest.raises(InvalidInputError, match="malformed records"):
            count_copies.read_hour(source.connection, HourRequest(START_MINUTE // 60))
