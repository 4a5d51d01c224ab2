"""Hours of counts, and incidents, as pages, in which they pass to another feed service or through a backup."""

import collections
import functools
import itertools
import json
import sqlite3
from collections.abc import Iterable, Sequence

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.feed import count_records
from dpsplit.counts.feed.count_tables import RecordReader
from dpsplit.counts.feed.count_writer import CountWriter
from dpsplit.counts.feed.incidents import IncidentLog
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.count_messages import CameraHour, Coverage, HourPage, HourRequest, NumberRange, ShapeNames
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition

_PAGE_LAYOUT_COUNT = 2000
_TARGET_PAGE_BYTES = 2**22
_HAS_UNARCHIVED_COUNTS = """
    SELECT 1 FROM recent_counts WHERE minute BETWEEN 60 * ?1 AND 60 * ?1 + 59 UNION ALL
    SELECT 1 FROM pending_counts WHERE ?1 BETWEEN min_minute / 60 AND max_minute / 60 LIMIT 1
"""
_SELECT_ALL_LAYOUTS = "SELECT layout_id FROM layouts WHERE layout_id >= ?2"
_SELECT_STORED_LAYOUTS = " UNION ".join(
    f"SELECT layout_id FROM {table} WHERE hour = ?1 AND layout_id >= ?2"
    for table in ("archived_counts", "copied_counts")
)


def read_coverage(
    connection: sqlite3.Connection, after_change_number: int, hours: NumberRange | None = None
) -> tuple[int, list[Coverage]]:
    """Return the latest change's number, and the coverage that has changed since `after_change_number`.

    With `hours`, return all of their coverage instead.
    """
    query = """
        SELECT max(change_number), json_group_array(json_array(hour, edge, run_id, max(stored_count, copied_count)))
        FROM coverage WHERE
    """
    query += "hour BETWEEN ? AND ?" if hours else "change_number > ?"
    change_number, text = connection.execute(query, hours or [after_change_number]).fetchone()
    return change_number or after_change_number, [Coverage(*row) for row in json.loads(text)]


def find_lacking_coverage(connection: sqlite3.Connection, items: Iterable[Coverage]) -> list[Coverage]:
    """Return the items of which this database has fewer reports."""
    query = "SELECT 1 FROM coverage WHERE hour = ? AND edge = ? AND run_id = ? AND max(stored_count, copied_count) >= ?"
    return [
        item
        for item in items
        if not connection.execute(query, [item.hour, item.edge, item.run_id, item.report_count]).fetchone()
    ]


def list_last_copied_hours(connection: sqlite3.Connection) -> list[int]:
    """Return the last hours with reports that only a copy supplied. Two hours can be open at the same time."""
    query = "SELECT DISTINCT hour FROM coverage WHERE copied_count > stored_count ORDER BY hour DESC LIMIT 2"
    return [hour for (hour,) in connection.execute(query)]


def read_class_sets(connection: sqlite3.Connection) -> dict[int, tuple[str, ...]]:
    """Return the class names by identifier, oldest first."""
    rows = connection.execute("SELECT class_set_id, class_names FROM class_sets ORDER BY rowid")
    return {class_set_id: decode_message(content, tuple[str, ...]) for class_set_id, content in rows}


def read_hour(connection: sqlite3.Connection, request: HourRequest) -> HourPage:
    """The only row of a layout in a closed hour is passed on as it is."""
    parameters = [request.hour, request.first_layout_id, _PAGE_LAYOUT_COUNT]
    has_unarchived_counts = connection.execute(_HAS_UNARCHIVED_COUNTS, [request.hour]).fetchone()
    selection = _SELECT_ALL_LAYOUTS if has_unarchived_counts else _SELECT_STORED_LAYOUTS
    query = f"""
        SELECT json_group_array(json_array(layout_id, device_id, hex(names))) FROM layouts
        WHERE layout_id IN ({selection} ORDER BY 1 LIMIT ?3)
    """
    rows = json.loads(connection.execute(query, parameters).fetchone()[0])
    next_layout_id = max(rows)[0] + 1 if len(rows) == _PAGE_LAYOUT_COUNT else None
    layouts = {row[0]: row[1:] for row in rows if request.partition.has_device(row[1])}
    reader = RecordReader(connection, 60 * request.hour, 60 * request.hour + 60)
    contents, summed_ids = {}, list(layouts)
    if not has_unarchived_counts:
        compressed_rows = reader.read_compressed_rows(list(layouts))
        row_counts = collections.Counter(layout_id for layout_id, _ in compressed_rows)
        contents = {layout_id: content for layout_id, content in compressed_rows if row_counts[layout_id] == 1}
        count_records.check_compressed_contents(contents.values())
        summed_ids = list(row_counts.keys() - contents.keys())
    if summed_ids:
        for layout_id, records in count_records.split_layouts(
            count_records.sum_records(reader.read_records(summed_ids))
        ):
            contents[layout_id] = count_records.compress_records(records)
    page = HourPage(request.hour, read_class_sets(connection), [], next_layout_id, partition=request.partition)
    size_bytes = 0
    for layout_id in sorted(contents):
        if size_bytes > _TARGET_PAGE_BYTES:
            page.next_layout_id = layout_id
            break
        device_id, names = layouts[layout_id]
        page.cameras.append(CameraHour(layout_id, device_id, _decode_names(names), contents[layout_id]))
        size_bytes += len(contents[layout_id]) + len(names)
    return page


@functools.lru_cache(maxsize=2**16)
def _decode_names(hex_text: str) -> ShapeNames:
    return decode_message(bytes.fromhex(hex_text), ShapeNames)


def read_incidents(connection: sqlite3.Connection, after_id: int) -> HourPage:
    return HourPage(0, {}, [], None, incidents=IncidentLog(connection).list_ended_incidents(after_id))


def check_page(page: HourPage) -> None:
    """Raise InvalidInputError unless the records of a page from outside the services are well formed."""
    records = count_records.decompress_records([(camera.layout_id, camera.records) for camera in page.cameras])
    count_records.check_records(records["series"], records["total"], records["peak"])
    class_set_ids = set(np.unique(records["class_set_id"]).tolist())
    if (records["minute"] // 60 != page.hour).any() or class_set_ids - page.class_sets.keys():
        raise InvalidInputError(f"a page of hour {page.hour} has records of another hour, or of unknown classes")


def merge_hour(
    connection: sqlite3.Connection, writer: CountWriter, page: HourPage, partition: Partition = ALL_CAMERAS
) -> None:
    """Add a page's cameras of `partition` to `copied_counts`. No count falls, and a repetition changes nothing."""
    for class_set_id, class_names in page.class_sets.items():
        writer.add_class_set(class_set_id, class_names)
    cameras = [camera for camera in page.cameras if partition.has_device(camera.device_id)]
    for camera in cameras:
        writer.add_layout(camera.layout_id, camera.device_id, camera.names)
    _merge_rows(connection, page.hour, cameras)
    # The coverage of some of this service's cameras must not pass for that of all.
    suffix = "" if page.partition.contains(partition) else f" {page.partition}"
    for item in page.coverage:
        writer.add_coverage(page.hour, item.edge + suffix, item.run_id, copied_count=item.report_count)
    incidents = [item for item in page.incidents if item.role != Role.DEVICE or partition.has_device(item.name)]
    IncidentLog(connection).merge_incidents(incidents)


def _merge_rows(connection: sqlite3.Connection, hour: int, cameras: Sequence[CameraHour]) -> None:
    contents = {camera.layout_id: camera.records for camera in cameras}
    query = (
        "SELECT layout_id, records FROM copied_counts WHERE hour = ? AND layout_id IN (SELECT value FROM json_each(?))"
    )
    for layout_id, old_content in connection.execute(query, [hour, json.dumps(list(contents))]).fetchall():
        content = contents.pop(layout_id)
        if content != old_content:
            versions = (count_records.decompress_records([(layout_id, item)]) for item in (old_content, content))
            contents[layout_id] = count_records.compress_records(count_records.select_largest_records(*versions))
    offsets = itertools.accumulate(map(len, contents.values()), initial=1)
    values = [(key, offset, len(content)) for (key, content), offset in zip(contents.items(), offsets, strict=False)]
    # One statement, since `executemany` must acquire the interpreter lock again after each row.
    connection.execute(
        "REPLACE INTO copied_counts SELECT ?, json_extract(value, '$[0]'), "
        "substr(?, json_extract(value, '$[1]'), json_extract(value, '$[2]')) FROM json_each(?)",
        [hour, b"".join(contents.values()), json.dumps(values)],
    )
