"""Files of hourly sums and their queries, on real databases and without servers."""

import collections
import datetime
import random
import shutil
import time
import zoneinfo
from pathlib import Path

import duckdb
import pytest

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.counts.feed import database, group_queries, group_workers
from dpsplit.counts.feed.count_queries import query_counts
from dpsplit.counts.feed.hourly import files, transfers
from dpsplit.counts.feed.hourly.files import FileKey, HourlyDirectory
from dpsplit.counts.feed.hourly.plans import plan_query
from dpsplit.counts.feed.hourly.writer import write_files
from dpsplit.counts.queries.counts import build_boundaries
from dpsplit.protocol.control_room_messages import CountsRequest
from dpsplit.protocol.count_sums import SeriesKey, add_group_sums, build_series
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition
from dpsplit.protocol.sum_messages import SumsRequest, decode_sums
from tests.support.stored_counts import store_minutes

FIRST_DAY = (datetime.date(2026, 10, 24) - datetime.date(1970, 1, 1)).days  # Europe's clocks go back a day later
START_MINUTE = 1440 * FIRST_DAY
END_MINUTE = START_MINUTE + 2 * 1440 - 20
CLOSED_HOURS = range(START_MINUTE // 60, END_MINUTE // 60)
DEVICE_IDS = [name for name in map("camera-{}".format, range(60)) if files.get_shard(name) < 2]
KEYS = [FileKey(day, shard) for day in (FIRST_DAY, FIRST_DAY + 1) for shard in (0, 1)]


class Service:
    def __init__(self, path, connection, partition=ALL_CAMERAS):
        self.path = path
        self.connection = connection
        self.directory = HourlyDirectory(path / files.DIRECTORY_NAME, partition)

    def write_files(self):
        write_files(self.path, self.directory.partition, KEYS, CLOSED_HOURS)

    def query_series(self, boundaries, *, uses_files=True, **fields):
        series = {}
        device_id = ""
        while device_id is not None:
            request = CountsRequest(boundaries, first_device_id=device_id, **fields)
            response = query_counts(self.connection, request, self.directory if uses_files else None)
            series |= {
                (item.device_id, item.kind, item.name, item.class_name, item.direction): item
                for item in response.series
            }
            device_id = response.next_device_id
        return series

    async def sum_page(self, request):
        async def read_database(query, *arguments):
            return query(self.connection, *arguments)

        return await group_workers.GroupAggregator(self.path, read_database).sum_page(request, self.directory, 1)

    def count_periods(self, boundaries):
        return [len(plan.periods) for plan in plan_query(self.connection, self.directory, boundaries, [0, 1])]

    def delete_minutes(self):
        self.connection.executescript("DELETE FROM pending_counts; DELETE FROM coverage")


@pytest.fixture(scope="module")
def template_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("template")
    with database.open_writer(path / database.FILE_NAME) as connection:
        store_minutes(connection, DEVICE_IDS, range(START_MINUTE, END_MINUTE, 7))
        store_minutes(connection, ["silent"], [START_MINUTE - 9000])
        Service(path, connection).write_files()
    return path


@pytest.fixture
def service(template_path, tmp_path):
    path = shutil.copytree(template_path, tmp_path / "it's a [feed]=*")
    with database.open_writer(path / database.FILE_NAME) as connection:
        yield Service(path, connection)


def build_zone_boundaries(zone_name, interval, since="2026-10-24T03:17"):
    time_zone = zoneinfo.ZoneInfo(zone_name)
    return build_boundaries(since=since, until=None, interval=interval, now_s=60 * END_MINUTE, time_zone=time_zone)


@pytest.mark.parametrize("zone_name", ["UTC", "Europe/Berlin", "Asia/Kathmandu", "America/St_Johns"])
def test_files_with_open_and_partial_hours_equal_the_minutes(service, zone_name):
    for interval, since in ("1d", "2026-10-24T03:17"), ("8h", "2026-10-23T00:00"), ("90m", "2026-10-25T01:00"):
        boundaries = build_zone_boundaries(zone_name, interval, since)
        assert min(service.count_periods(boundaries)) >= 5
        assert service.query_series(boundaries) == service.query_series(boundaries, uses_files=False)
    for fields in {"shape_name": "it's"}, {"device_id": DEVICE_IDS[1]}, {"device_ids": DEVICE_IDS[2:4]}:
        series = service.query_series(boundaries, **fields)
        assert series and series == service.query_series(boundaries, uses_files=False, **fields)


@pytest.mark.parametrize("merges_shapes", [False, True])
async def test_group_sums_equal_the_sums_of_their_cameras_minutes(service, monkeypatch, merges_shapes):
    monkeypatch.setattr(group_workers, "_MAX_WORKER_COUNT", 2)
    monkeypatch.setattr(group_queries, "_CAMERA_COST_S", 6)  # so there are several pages, whose minutes take processes
    boundaries = build_zone_boundaries("Asia/Kolkata", "1d")
    groups = {DEVICE_IDS[0]: None, DEVICE_IDS[1]: 1, DEVICE_IDS[-1]: 1}
    members = collections.defaultdict(list)
    for (device_id, kind, name, class_name, direction), item in service.query_series(
        boundaries, uses_files=False
    ).items():
        key = (kind, "*", class_name, None) if merges_shapes else (kind, name, class_name, direction)
        if groups.get(device_id, 0) is not None:
            members[str(groups.get(device_id, 0)), key].append(item)

    parts = []
    device_id = ""
    while device_id is not None:
        request = SumsRequest(boundaries, groups, 0, merges_shapes=merges_shapes, first_device_id=device_id)
        response = await service.sum_page(request)
        parts.append(decode_sums(response, len(boundaries) - 1))
        device_id = response.next_device_id
    sums, camera_counts, series_counts = add_group_sums(parts, len(boundaries) - 1, 10**6)
    rows = list(zip(sums.subjects, sums.keys, strict=True))

    assert len(parts) > 1
    assert sorted(rows, key=str) == sorted(((group, SeriesKey(*key)) for group, key in members), key=str)
    assert series_counts.tolist() == [len(members[row]) for row in rows]
    assert camera_counts.tolist() == [len({item.device_id for item in members[row]}) for row in rows]
    for row, series in zip(rows, build_series(sums), strict=True):
        for index in range(len(boundaries) - 1):
            items = members[row]
            assert series.observed_s[index] == sum(item.observed_s[index] for item in items)
            flagged_items = [item for item in items if item.flags]
            assert (series.flags or [""] * 9)[index].split() == sorted(
                {flag for item in flagged_items for flag in item.flags[index].split()}
            )
            assert (series.flagged_s or [0] * 9)[index] == sum(item.flagged_s[index] for item in flagged_items)
            observed_items = [item for item in items if item.values[index] is not None]
            if not observed_items:
                assert series.values[index] is None
            elif series.kind == "line":
                assert series.values[index] == sum(item.values[index] for item in observed_items)
            else:
                object_seconds = sum(item.values[index] * item.observed_s[index] for item in observed_items)
                assert series.values[index] == pytest.approx(object_seconds / series.observed_s[index], abs=0.001)
                assert series.max_values[index] == max(item.max_values[index] for item in observed_items)


def test_late_report_is_answered_at_once_and_written_again(service):
    boundaries = [START_MINUTE, START_MINUTE + 1440]
    earlier_series = service.query_series(boundaries)
    store_minutes(service.connection, DEVICE_IDS, [START_MINUTE + 61], seed=1)
    expected_series = service.query_series(boundaries, uses_files=False)
    assert service.count_periods(boundaries) == [23]
    assert service.query_series(boundaries) == expected_series != earlier_series
    service.write_files()
    service.delete_minutes()
    assert service.query_series(boundaries) == expected_series
    assert len(service.directory.list_names()) == len(KEYS)


async def test_sum_is_planned_again_if_its_file_is_replaced(service, monkeypatch):
    request = SumsRequest([START_MINUTE, START_MINUTE + 1440], {}, 0, merges_shapes=True)
    expected_response = await service.sum_page(request)
    sum_files = group_queries.sum_files

    def replace_files(*arguments):
        monkeypatch.undo()
        for path in service.directory.path.iterdir():
            path.unlink()
        return sum_files(*arguments)

    monkeypatch.setattr(group_queries, "sum_files", replace_files)
    responses = expected_response, await service.sum_page(request)
    expected_series, series = (
        list(build_series(add_group_sums([decode_sums(item, 1)], 1, 99).sums)) for item in responses
    )
    assert series == expected_series


def test_no_flipped_bit_changes_an_answer(service):
    boundaries = [START_MINUTE, START_MINUTE + 1440]
    expected_series = service.query_series(boundaries, device_id=DEVICE_IDS[0])
    path = service.directory.find_files()[FileKey(FIRST_DAY, files.get_shard(DEVICE_IDS[0]))].path
    content = path.read_bytes()
    generator = random.Random(0)
    for offset in [*generator.sample(range(len(content)), 40), *range(len(content) - 400, len(content), 20)]:
        path.write_bytes(
            content[:offset] + bytes([content[offset] ^ 1 << generator.randrange(8)]) + content[offset + 1 :]
        )
        service.directory = HourlyDirectory(service.directory.path, ALL_CAMERAS)
        assert service.query_series(boundaries, device_id=DEVICE_IDS[0]) == expected_series
        assert not path.exists()
    service.write_files()
    service.delete_minutes()
    assert service.query_series(boundaries, device_id=DEVICE_IDS[0]) == expected_series


def test_hours_are_divided_where_the_services_local_hours_start(service, monkeypatch):
    boundaries = build_zone_boundaries("Asia/Kathmandu", "1h", "2026-10-24T06:00")[:40]
    expected_series = service.query_series(boundaries, uses_files=False)
    shutil.rmtree(service.directory.path)
    with monkeypatch.context() as patch:
        patch.setenv("TZ", "Asia/Kathmandu")
        time.tzset()
        service.write_files()
    time.tzset()
    service.delete_minutes()
    assert service.query_series(boundaries) == expected_series


@pytest.mark.xfail(reason="bug 1160: a file divides its hours only for the service's own time zone")
def test_days_of_another_zone_are_whole_after_their_minutes_have_expired(service):
    boundaries = build_zone_boundaries("Asia/Kolkata", "1d", "2026-10-25")[:2]
    expected_series = service.query_series(boundaries, uses_files=False)
    service.delete_minutes()
    assert service.query_series(boundaries) == expected_series


@pytest.mark.parametrize("partition", [ALL_CAMERAS, Partition(1, 32)])
def test_received_files_complete_the_hours_that_a_service_has(service, tmp_path, partition):
    """The new service has an hour that the files lack, and for the same partition, fewer reports of another."""
    boundaries = [60 * CLOSED_HOURS.start, 60 * CLOSED_HOURS[-1], 60 * CLOSED_HOURS.stop]
    device_id = next(filter(partition.has_device, DEVICE_IDS))
    expected_series = service.query_series(boundaries[:2], device_id=device_id)
    store_minutes(service.connection, ["silent"], [START_MINUTE])
    shutil.rmtree(service.directory.path)
    write_files(service.path, ALL_CAMERAS, KEYS, CLOSED_HOURS[:-1])
    with database.open_writer(tmp_path / "new" / database.FILE_NAME) as connection:
        new_service = Service(tmp_path / "new", connection, partition)
        crossing_counts = store_minutes(connection, [device_id], range(*boundaries[1:]))
        if partition == ALL_CAMERAS:
            store_minutes(connection, [device_id], range(START_MINUTE, START_MINUTE + 60))
        new_service.write_files()
        for listing in transfers.list_contents(service.directory):
            if files.has_all_cameras(listing.partition, partition, files.parse_name(listing.name).shard):
                transfers.receive_content(
                    new_service.directory, transfers.read_content(service.directory, listing.name)
                )
        new_service.write_files()
        new_service.delete_minutes()
        assert new_service.query_series(boundaries[:2]) == expected_series
        last_series = new_service.query_series(boundaries[1:]).values()
        assert sum(item.values[0] or 0 for item in last_series if item.kind == "line") == crossing_counts[device_id]


def test_received_file_is_verified(service):
    item = transfers.read_content(service.directory, service.directory.list_names()[0])
    item.content = item.content[:9] + b"x" + item.content[9:]
    with pytest.raises(InvalidInputError, match="differs from the checksum"):
        transfers.receive_content(service.directory, item)


def test_damaged_minutes_reach_no_file_and_block_no_other_hour(service):
    store_minutes(service.connection, DEVICE_IDS[:1], range(START_MINUTE, START_MINUTE + 9), seed=2)
    service.connection.executescript(
        "UPDATE pending_counts SET checksum = 0 WHERE max_minute - min_minute BETWEEN 1 AND 9"
    )
    shutil.rmtree(service.directory.path)
    with pytest.raises(DpsplitError, match="checksum"):
        service.write_files()
    assert min(service.count_periods([START_MINUTE, START_MINUTE + 1440])) == 23


def test_documented_query_reads_the_files(template_path):
    manual = (Path(__file__).parents[2] / "docs" / "counts.md").read_text()
    query = manual.split("```sql")[1].split("```")[0].replace("'sums/", f"'{template_path}/hourly/")
    (template_path / "hourly" / "labels.csv").write_text(
        "device_id,district\n" + "".join(f"{name},north\n" for name in DEVICE_IDS)
    )
    with database.open_reader(template_path / database.FILE_NAME) as connection, duckdb.connect() as engine:
        boundaries = [60 * hour for hour in (*CLOSED_HOURS, CLOSED_HOURS.stop)]
        series = Service(template_path, connection).query_series(boundaries, uses_files=False).values()
        rows = engine.execute(
            f"SELECT epoch(hour) / 60, crossings FROM ({query}) WHERE class_name = 'cyclist'"
        ).fetchall()
    lines = [item for item in series if (item.kind, item.class_name) == ("line", "cyclist")]
    totals = {minute: sum(item.values[index] or 0 for item in lines) for index, minute in enumerate(boundaries[:-1])}
    assert {minute: count for minute, count in rows if count} == totals


async def test_silent_camera_without_lines_adds_missing_time_to_tracks(service):
    service.connection.executescript("INSERT INTO cameras VALUES ('bus', x'')")
    request = SumsRequest([START_MINUTE, START_MINUTE + 60], {"bus": 0}, kinds=("track",))
    result = decode_sums(await service.sum_page(request), 1)
    assert result.camera_counts.tolist() == [1, 1]
    assert [series.values for series in build_series(result.sums)] == [[None], [None]]


@pytest.mark.parametrize(
    ("zone_name", "since", "expected_minute"),
    [("UTC", "1971-01-01T01:00 01:00", 365 * 1440), ("Africa/Monrovia", "1971-01-01T00:01Z", 365 * 1440 + 1)],
)
def test_offsets_that_have_seconds_or_have_lost_their_plus_are_read(zone_name, since, expected_minute):
    time_zone = zoneinfo.ZoneInfo(zone_name)
    boundaries = build_boundaries(since=since, until="1971-01-04", interval="1d", now_s=0, time_zone=time_zone)
    assert boundaries[0] == expected_minute
