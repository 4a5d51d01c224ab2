"""Upgrades a feed service's database of format version 1 or 2, in one transaction."""

import itertools
import sqlite3

import numpy as np
from msgspec import Struct, structs

from dpsplit.counts.feed import camera_setups, count_records
from dpsplit.counts.feed.camera_setups import CameraSetup
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import AlertKind
from dpsplit.protocol.count_messages import get_shape_names

_CONVERTED_TABLES = ("layouts", "class_sets", "recent_counts", "actions")
SET_ASIDE_TABLES = "DROP TABLE crossing_spans; DROP TABLE reporters; DROP TABLE tokens;" + "".join(
    f"ALTER TABLE {name} RENAME TO old_{name};" for name in _CONVERTED_TABLES
)
# The rows of format version 2 have no checksum until they are archived.
_CHECKED_TABLES = "pending_counts", "recent_counts"
UPGRADE_VERSION_2 = "".join(f"ALTER TABLE {name} ADD COLUMN checksum INTEGER;" for name in _CHECKED_TABLES)
VERSION_2_VIEWS = "".join(
    f"CREATE TEMP VIEW {name} AS SELECT *, NULL AS checksum FROM main.{name};" for name in _CHECKED_TABLES
)


class _OldCameraRecord(Struct):
    alert_times_s: dict[AlertKind, float] = {}
    acknowledged_kinds: frozenset[AlertKind] = frozenset()


def convert_tables(connection: sqlite3.Connection) -> None:
    """Convert the tables of SET_ASIDE_TABLES. Archived counts and incidents are not rewritten."""
    execute = connection.execute
    execute("INSERT INTO class_sets SELECT * FROM old_class_sets ORDER BY class_set_id")
    _convert_setups(connection)
    query = "SELECT layout_id, minute, class_set_id, series, total, peak FROM old_recent_counts ORDER BY layout_id"
    for layout_id, rows in itertools.groupby(execute(query), lambda row: row[0]):
        records = count_records.sum_records(np.array(list(rows), count_records.RECORD_DTYPE))
        for hour in np.unique(hours := records["minute"] // 60).tolist():
            content = count_records.compress_records(records.compress(hours == hour))
            execute("INSERT INTO archived_counts VALUES (?, ?, ?)", [hour, layout_id, content])
    execute("INSERT INTO coverage SELECT NULL, hour, '', 0, count(*), 0 FROM archived_counts GROUP BY hour")
    execute("UPDATE retention_clock SET time_s = (SELECT 3600 * max(hour) FROM archived_counts)")
    for index, (content,) in enumerate(execute("SELECT action FROM old_actions ORDER BY rowid").fetchall()):
        key = camera_setups.build_action_key(decode_message(content, OperatorAction), index)
        execute("INSERT INTO store_entries VALUES (?, ?)", [key, content])
    for name in _CONVERTED_TABLES:
        execute(f"DROP TABLE old_{name}")


def _convert_setups(connection: sqlite3.Connection) -> None:
    execute, setups = connection.execute, {}
    for layout_id, device_id, content in execute("SELECT * FROM old_layouts ORDER BY layout_id").fetchall():
        setups[device_id] = setup = CameraSetup(decode_message(content, CameraLayout))
        names = encode_message(structs.replace(get_shape_names(setup.layout), has_events=False))
        execute("INSERT INTO layouts VALUES (?, ?, ?, 0)", [layout_id, device_id, names])
    execute(
        "UPDATE layouts SET is_current = 1 WHERE layout_id IN (SELECT max(layout_id) FROM layouts GROUP BY device_id)"
    )
    for device_id, content in execute("SELECT * FROM cameras").fetchall():
        record = decode_message(content, _OldCameraRecord)
        for kind in record.acknowledged_kinds & record.alert_times_s.keys():
            setups.setdefault(device_id, CameraSetup()).acknowledged_at_s[kind] = record.alert_times_s[kind]
    rows = [(camera_setups.CAMERA_PREFIX + device_id, encode_message(setup)) for device_id, setup in setups.items()]
    connection.executemany("INSERT INTO store_entries VALUES (?, ?)", rows)
