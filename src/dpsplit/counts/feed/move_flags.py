"""Flags a moved camera's observed time at any edge, also one that no service could tell of the move."""

import contextlib
import sqlite3
from collections.abc import Mapping

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.feed import count_records
from dpsplit.counts.feed.count_records import Records
from dpsplit.counts.feed.count_tables import RecordReader
from dpsplit.protocol.count_messages import OBSERVATION_SERIES, get_flag_series

Interval = tuple[float, float]  # from a move to its acknowledgement, or to infinity


def build_move_flags(records: Records, intervals: Mapping[int, Interval]) -> Records:
    """Return the flag `moved` for the observed seconds of `records` within the interval of their layout."""
    flags = records.compress((records["series"] == OBSERVATION_SERIES) & np.isin(records["layout_id"], list(intervals)))
    times_s = np.array([intervals[layout_id] for layout_id in flags["layout_id"].tolist()]).reshape(-1, 2)
    start_seconds, end_seconds = (times_s - 60.0 * flags["minute"][:, None]).clip(0, 60).astype(np.int64).T
    flags["peak"] &= (1 << end_seconds) - (1 << start_seconds)
    flags["series"], flags["total"] = get_flag_series("moved"), 0
    return flags.compress(flags["peak"] != 0)


def read_move_flags(connection: sqlite3.Connection, device_id: str, interval: Interval, now_s: float) -> Records:
    """Return the flags for the device's stored time, which another edge may have reported before this move arrived."""
    layout_ids = [
        item for (item,) in connection.execute("SELECT layout_id FROM layouts WHERE device_id = ?", [device_id])
    ]
    with contextlib.suppress(InvalidInputError):  # a damaged row fails the queries of its time
        reader = RecordReader(connection, int(interval[0] // 60), int(min(interval[1], now_s) // 60) + 1)
        return build_move_flags(reader.read_records(layout_ids), dict.fromkeys(layout_ids, interval))
    return count_records.join_records([])
