"""Hours of counts, and incidents, as pages, in which they pass to another feed service or through a backup."""

import json
import sqlite3
from collections.abc import Iterable

from dpsplit.common.errors import InvalidInputError
from dpsplit.feed import count_records
from dpsplit.feed.count_tables import RecordReader
from dpsplit.feed.count_writer import CountWriter
from dpsplit.feed.incidents import IncidentLog
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.count_messages import CameraHour, Coverage, HourPage, HourRequest, NumberRange, ShapeNames

_PAGE_LAYOUT_COUNT = 500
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
    parameters = [request.hour, request.first_layout_id, _PAGE_LAYOUT_COUNT]
    has_unarchived_counts = connection.execute(_HAS_UNARCHIVED_COUNTS, [request.hour]).fetchone()
    selection = _SELECT_ALL_LAYOUTS if has_unarchived_counts else _SELECT_STORED_LAYOUTS
    query = f"SELECT layout_id, device_id, names FROM layouts WHERE layout_id IN ({selection} ORDER BY 1 LIMIT ?3)"
    layouts = {row[0]: row[1:] for row in connection.execute(query, parameters)}
    next_layout_id = max(layouts) + 1 if len(layouts) == _PAGE_LAYOUT_COUNT else None
    page, size_bytes = HourPage(request.hour, read_class_sets(connection), [], next_layout_id), 0
    records = RecordReader(connection, 60 * request.hour, 60 * request.hour + 60).read_records(list(layouts))
    for layout_id, layout_records in count_records.split_layouts(count_records.sum_records(records)):
        if size_bytes > _TARGET_PAGE_BYTES:
            page.next_layout_id = layout_id
            break
        (device_id, names), content = layouts[layout_id], count_records.compress_records(layout_records)
        page.cameras.append(CameraHour(layout_id, device_id, decode_message(names, ShapeNames), content))
        size_bytes += len(content)
    return page


def read_incidents(connection: sqlite3.Connection, after_id: int) -> HourPage:
    return HourPage(0, {}, [], None, incidents=IncidentLog(connection).list_ended_incidents(after_id))


def merge_hour(connection: sqlite3.Connection, writer: CountWriter, page: HourPage) -> None:
    """Add a page to `copied_counts`. This never lowers a count, and repeating it changes nothing."""
    records = count_records.decompress_records([(camera.layout_id, camera.records) for camera in page.cameras])
    count_records.check_records(records["series"], records["total"], records["peak"])
    if (records["minute"] // 60 != page.hour).any() or set(records["class_set_id"].tolist()) - page.class_sets.keys():
        raise InvalidInputError(f"a page of hour {page.hour} has records of another hour, or of unknown classes")
    for class_set_id, class_names in page.class_sets.items():
        writer.add_class_set(class_set_id, class_names)
    for camera in page.cameras:
        writer.add_layout(camera.layout_id, camera.device_id, camera.names)
        key, content = [page.hour, camera.layout_id], camera.records
        row = connection.execute("SELECT records FROM copied_counts WHERE hour = ? AND layout_id = ?", key).fetchone()
        if row and row[0] != content:
            versions = (count_records.decompress_records([(camera.layout_id, item)]) for item in (row[0], content))
            content = count_records.compress_records(count_records.select_largest_records(*versions))
        connection.execute("REPLACE INTO copied_counts VALUES (?, ?, ?)", [*key, content])
    for item in page.coverage:
        writer.add_coverage(page.hour, item.edge, item.run_id, copied_count=item.report_count)
    IncidentLog(connection).merge_incidents(page.incidents)
