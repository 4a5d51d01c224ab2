"""Sums the workers' crossings, events and summaries into reports. No I/O.

Crossings and events enter the next report, and so does everything of a camera with zones. The observed time of other
cameras waits for several reports. These deferred seconds form the tail, which stands in for them if the edge dies.

A table here is an array of integers with a row for each field and a column for each item. Its first fields are the key
of a stream in one minute. Sorting a table of records makes those of one series adjacent, and they are then merged.
"""

import collections
import itertools
import math
from collections.abc import Callable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from dpsplit.counts.reporting.exchange import Crossing, ObjectEvent, Summaries
from dpsplit.counts.reporting.summary_records import ClockFlags, build_records
from dpsplit.protocol import count_messages
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.count_messages import (
    KIND_MASK,
    MAX_DEFERRED_REPORT_COUNT,
    MAX_EVENT_CLASS_COUNT,
    MOVE_SERIES,
    OBSERVATION_SERIES,
    SECONDS_KIND,
    ZONE_KIND,
    CountReport,
    ShapeNames,
)
from dpsplit.protocol.replay_messages import MAX_CROSSING_RELEASE_COUNT

_MAX_TIME_MS = 2**31 - 1
_MAX_MINUTE = 2**31 - 2  # the last that a query can select
_EMPTY_LAYOUT_ID = 0
_EMPTY_NAMES = count_messages.get_shape_names(CameraLayout())
_UNKNOWN_INDEX = -1

# A key is a camera's index, followed by these fields of STREAM_DTYPE.
_STREAM_FIELD_NAMES = ("class_set_index", "incarnation", "session_epoch", "stream_id", "minute")
_KEY_LENGTH = 1 + len(_STREAM_FIELD_NAMES)
# The further fields of a record. A stream with a due record enters the next report, since no tail replaces it.
_SERIES, _TOTAL, _PEAK, _IS_DUE = range(_KEY_LENGTH, _KEY_LENGTH + 4)
# The further fields of a crossing or an event, as in CROSSING_DTYPE.
_CROSSING_FIELD_NAMES = ("series", "first_sequence", "sequence", "time_ms", "track_id")
_NO_RECORDS = np.zeros((_IS_DUE + 1, 0), np.int64)
_NO_CROSSINGS = np.zeros((_KEY_LENGTH + len(_CROSSING_FIELD_NAMES), 0), np.int64)

_Table = NDArray[np.int64]


class _Cameras(dict[tuple[str, int], int]):
    """The index of each device and layout identifier, or `_UNKNOWN_INDEX` if `shape_names` lacks that layout."""

    def __init__(self, shape_names: Mapping[int, ShapeNames]) -> None:
        self._shape_names = shape_names
        self.contents: list[bytes] = []  # by index: the result of `encode_camera`
        self.has_zones = bytearray()  # by index

    def __missing__(self, key: tuple[str, int]) -> int:
        device_id, layout_id = key
        if layout_id not in self._shape_names and layout_id != _EMPTY_LAYOUT_ID:
            return _UNKNOWN_INDEX
        names = self._shape_names.get(layout_id, _EMPTY_NAMES)
        self.contents.append(count_messages.encode_camera(device_id, names))
        self.has_zones.append(bool(names.zones))
        return self.setdefault(key, len(self))


class ReportBuilder:
    def __init__(self, shape_names: Mapping[int, ShapeNames]) -> None:
        """`shape_names` is a live mapping from the identifier of each layout that the workers have received."""
        self._cameras = _Cameras(shape_names)
        self._class_set_indexes = collections.defaultdict[tuple[str, ...], int](itertools.count().__next__)
        self._crossings: list[tuple[int, ...]] = []
        self._crossing_flags: list[tuple[int, ...]] = []  # records
        self._record_tables: list[_Table] = []
        self._replay_ranges: dict[int, tuple[int, int]] = {}  # of the next report, by stream identifier
        self._call_count = 0
        self.oldest_crossing_time_s = math.inf  # of those in the next report
        self.has_due_records = False  # whether the next report has content
        self.has_counted = False
        self.is_flushing = False  # if set, nothing is deferred to a later report

    def add_crossing(
        self, crossing: Crossing, class_names: Mapping[int, tuple[str, ...]], clock_flags: Sequence[str] = ()
    ) -> None:
        series = count_messages.get_line_series(crossing.line_index, crossing.class_index, crossing.direction_index)
        first_sequence = max(crossing.first_sequence, crossing.sequence - MAX_CROSSING_RELEASE_COUNT)
        has_line = crossing.layout_id != _EMPTY_LAYOUT_ID
        if has_line and self._add_item(crossing, series, first_sequence, class_names, clock_flags):
            self.oldest_crossing_time_s = min(self.oldest_crossing_time_s, crossing.time_s)

    def add_event(
        self, event: ObjectEvent, class_names: Mapping[int, tuple[str, ...]], clock_flags: Sequence[str] = ()
    ) -> None:
        if event.class_index < MAX_EVENT_CLASS_COUNT:
            shape_indexes = event.shape_index, event.second_line_index
            series = count_messages.get_event_series(event.kind, event.class_index, *shape_indexes)
            self._add_item(event, series, event.sequence, class_names, clock_flags)

    def add_replay_range(self, stream_id: int, first_sequence: int, last_sequence: int) -> None:
        """Call this for the stream of a replayed segment, all of whose records enter the next report."""
        self._replay_ranges[stream_id] = first_sequence, last_sequence

    def add_summaries(
        self,
        summaries: Summaries,
        class_names: Mapping[int, tuple[str, ...]],
        list_clock_flags: ClockFlags = lambda time_s: (),
    ) -> None:
        if not summaries.device_ids:
            return
        rows = summaries.rows
        camera_keys = zip(summaries.device_ids, rows["layout_id"].tolist(), strict=True)
        cameras = np.fromiter(map(self._cameras.__getitem__, camera_keys), np.int64, len(rows))
        versions, version_indexes = np.unique(rows["model_version"], return_inverse=True)
        class_sets = np.array([self._find_class_set(item, class_names) for item in versions.tolist()])[version_indexes]
        changes_alert = rows["starts_move"] | (rows["ended_flag_bits"] != 0)
        is_used = changes_alert | (rows["frame_count"] != 0) | (rows["observed_seconds"] != 0)
        is_used &= (cameras != _UNKNOWN_INDEX) & (class_sets != _UNKNOWN_INDEX)
        if not is_used.any():
            return
        self.has_counted = True
        is_due = changes_alert | (rows["session_epoch"] == count_messages.REPLAY_EPOCH)
        is_due |= np.frombuffer(self._cameras.has_zones, np.bool_)[cameras]
        identifiers = rows["incarnation"], rows["session_epoch"], rows["stream_id"]
        keys = np.stack([cameras, class_sets, *identifiers, rows["minute"].clip(0, _MAX_MINUTE)])
        records = build_records(summaries, list_clock_flags)
        indexes, *fields = records.compress(is_used[records[0]], axis=1)
        self._record_tables.append(np.vstack([keys.take(indexes, axis=1), *fields, is_due[indexes]]))
        self.has_due_records |= bool(is_due[indexes].any())

    def take_report(self) -> CountReport:
        self._call_count += 1
        crossings = _build_table(self._crossings, _NO_CROSSINGS)
        crossing_records = np.zeros((len(_NO_RECORDS), len(self._crossings)), np.int64)
        crossing_records[:_TOTAL] = crossings[:_TOTAL]
        crossing_records[_TOTAL] = 1
        flag_records = _build_table(self._crossing_flags, _NO_RECORDS)
        records = _merge_records([*self._record_tables, crossing_records, flag_records])
        starts, stream_indexes = _find_groups(records[:_KEY_LENGTH])
        is_taken = np.maximum.reduceat(records[_IS_DUE], starts)[stream_indexes].astype(np.bool_)
        is_taken |= _is_crossing(records[_SERIES])
        is_taken |= self.is_flushing or self._call_count % MAX_DEFERRED_REPORT_COUNT == 0
        report = self._build_report(records.compress(is_taken, axis=1), crossings)
        self._record_tables = [records.compress(~is_taken, axis=1)]
        self._crossings.clear()
        self._crossing_flags.clear()
        self._replay_ranges.clear()
        self.oldest_crossing_time_s = math.inf
        self.has_due_records = False
        return report

    def build_tail(self) -> CountReport:
        """Return the deferred seconds without totals, so storing them beside the later report changes nothing."""
        records = _merge_records(self._record_tables)
        records = records.compress(records[_SERIES] & KIND_MASK == SECONDS_KIND, axis=1)
        records[_TOTAL] = 0
        return self._build_report(records, _NO_CROSSINGS)

    def _find_class_set(self, version: int, class_names: Mapping[int, tuple[str, ...]]) -> int:
        return self._class_set_indexes[class_names[version]] if version in class_names else _UNKNOWN_INDEX

    def _add_item(
        self,
        item: Crossing | ObjectEvent,
        series: int,
        first_sequence: int,
        class_names: Mapping[int, tuple[str, ...]],
        clock_flags: Sequence[str],
    ) -> bool:
        """Return False, and add nothing, if the item's layout or version is unknown."""
        indexes = self._cameras[item.device_id, item.layout_id], self._find_class_set(item.model_version, class_names)
        if _UNKNOWN_INDEX in indexes:
            return False
        minute = min(max(item.minute, 0), _MAX_MINUTE)
        key = *indexes, item.incarnation, item.session_epoch, item.stream_id, minute
        time_ms = min(max(round(1000 * item.time_s) - 60_000 * minute, -_MAX_TIME_MS), _MAX_TIME_MS)
        self._crossings.append((*key, series, first_sequence, item.sequence, time_ms, item.track_id))
        for flag in clock_flags:
            seconds = 1 << min(max(time_ms // 1000, 0), 59)
            self._crossing_flags.append((*key, count_messages.get_flag_series(flag), 0, seconds, True))
        self.has_due_records = True
        return True

    def _build_report(self, records: _Table, crossings: _Table) -> CountReport:
        """`records` are merged, and include the sums of `crossings`."""
        starts, stream_indexes = _find_groups(records[:_KEY_LENGTH])
        cameras, *stream_fields = records[:_KEY_LENGTH].take(starts, axis=1)
        class_set_indexes, stream_fields[0] = np.unique(stream_fields[0], return_inverse=True)
        streams = _build_rows(count_messages.STREAM_DTYPE, _STREAM_FIELD_NAMES, stream_fields)
        record_rows = _build_rows(
            count_messages.REPORTED_RECORD_DTYPE, ("series", "total", "peak"), list(records[_SERIES:_IS_DUE])
        )
        record_rows["stream_index"] = stream_indexes
        crossing_fields = crossings[_KEY_LENGTH:].take(np.lexsort(crossings[:_KEY_LENGTH][::-1]), axis=1)
        crossing_rows = _build_rows(count_messages.CROSSING_DTYPE, _CROSSING_FIELD_NAMES, list(crossing_fields))
        crossing_rows["stream_index"] = stream_indexes.repeat(records[_TOTAL] * _is_crossing(records[_SERIES]))
        indexes, starts = np.unique(crossing_rows["stream_index"], return_index=True)
        streams["first_sequence"][indexes] = np.minimum.reduceat(crossing_rows["first_sequence"], starts)
        streams["last_sequence"][indexes] = np.maximum.reduceat(crossing_rows["sequence"], starts)
        for index in np.flatnonzero(np.isin(streams["stream_id"], list(self._replay_ranges))).tolist():
            first_sequence, last_sequence = self._replay_ranges[streams["stream_id"][index]]
            streams["first_sequence"][index] = first_sequence
            streams["last_sequence"][index] = last_sequence
        class_sets = list(self._class_set_indexes)
        return CountReport(
            list(map(self._cameras.contents.__getitem__, cameras.tolist())),
            [class_sets[index] for index in class_set_indexes.tolist()],
            streams,
            record_rows,
            crossing_rows,
        )


def _build_table(items: list[tuple[int, ...]], empty_table: _Table) -> _Table:
    return np.fromiter(itertools.chain.from_iterable(items), np.int64).reshape(-1, len(empty_table)).T


def _build_rows(
    dtype: np.dtype[np.void], names: Sequence[str], fields: Sequence[NDArray[np.int64]]
) -> NDArray[np.void]:
    rows = np.zeros(len(fields[0]), dtype)
    for name, values in zip(names, fields, strict=True):
        rows[name] = values
    return rows


def _is_crossing(series: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Events have the kinds of crossings."""
    kinds = series & KIND_MASK
    is_crossing: NDArray[np.bool_] = (kinds != SECONDS_KIND) & (kinds != ZONE_KIND)
    return is_crossing


def _find_groups(table: _Table) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the start of each run of equal columns, and the index of each column's run."""
    is_start = np.ones(table.shape[1], np.bool_)
    is_start[1:] = (table[:, 1:] != table[:, :-1]).any(axis=0)
    return is_start.nonzero()[0], is_start.cumsum() - 1


def _merge_records(tables: Sequence[_Table]) -> _Table:
    """Return one record for each key and series, in their order. protocol/count_messages.py describes the values."""
    table = np.concatenate([_NO_RECORDS, *tables], axis=1)
    table = table.take(np.lexsort(table[:_TOTAL][::-1]), axis=1)
    starts, _ = _find_groups(table[:_TOTAL])
    merged = table.take(starts, axis=1)
    series = merged[_SERIES]
    has_seconds = (series & KIND_MASK == SECONDS_KIND) & (series < MOVE_SERIES)
    is_flag_end = (series & KIND_MASK == SECONDS_KIND) & (series > MOVE_SERIES)

    def reduce_field(field: int, is_bit_set: NDArray[np.bool_], reduce_others: Callable[..., _Table]) -> None:
        unions = np.bitwise_or.reduceat(table[field], starts)
        merged[field] = np.where(is_bit_set, unions, reduce_others(table[field], starts))

    reduce_field(_PEAK, has_seconds, np.maximum.reduceat)
    reduce_field(_TOTAL, is_flag_end, np.add.reduceat)
    is_flag = has_seconds & (series != OBSERVATION_SERIES)
    merged[_TOTAL, is_flag] = np.bitwise_count(merged[_PEAK, is_flag])
    merged[_IS_DUE] = np.maximum.reduceat(table[_IS_DUE], starts)
    return merged
