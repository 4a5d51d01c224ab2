"""Sums the workers' crossings, events and summaries into reports. No I/O.

Crossings and events enter the next report, and so does everything of a camera with zones. The observed time of other
cameras waits for several reports. These deferred seconds form the tail, which stands in for them if the edge dies.
"""

import functools
import itertools
import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from dpsplit.counts.reporting.exchange import Crossing, ObjectEvent, StreamItem, StreamSummary
from dpsplit.protocol import count_messages
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.count_messages import (
    FLAGS,
    KIND_MASK,
    MAX_DEFERRED_REPORT_COUNT,
    MAX_EVENT_CLASS_COUNT,
    MOVE_SERIES,
    OBSERVATION_SERIES,
    SECONDS_KIND,
    CountReport,
    ShapeNames,
)
from dpsplit.protocol.replay_messages import MAX_CROSSING_RELEASE_COUNT

_MAX_TIME_MS = 2**31 - 1
_MAX_MINUTE = 2**31 - 2  # the last that a query can select
_EMPTY_LAYOUT_ID = 0
_EMPTY_NAMES = count_messages.get_shape_names(CameraLayout())

# The device, the layout, the class names, the incarnation, the session's epoch, the stream's identifier and the minute.
_StreamKey = tuple[str, int, tuple[str, ...], int, int, int, int]
_Records = dict[int, tuple[int, int]]  # the total and the peak of each series
_Event = tuple[int, int, int, int, int]
_EVENT_FIELD_NAMES = ("series", "first_sequence", "sequence", "time_ms", "track_id")  # in CROSSING_DTYPE

_encode_camera = functools.lru_cache(maxsize=2**15)(count_messages.encode_camera)


class ReportBuilder:
    def __init__(self, shape_names: Mapping[int, ShapeNames]) -> None:
        """`shape_names` is a live mapping from the identifier of each layout that the workers have received."""
        self._shape_names = shape_names
        self._crossings: dict[_StreamKey, list[_Event]] = {}
        self._deferred_records: dict[_StreamKey, _Records] = {}
        self._due_keys: set[_StreamKey] = set()  # whose records enter the next report, since no tail replaces them
        self._replay_ranges: dict[int, tuple[int, int]] = {}  # of the next report, by stream identifier
        self._call_count = 0
        self.oldest_crossing_time_s = math.inf  # of those in the next report
        self.has_counted = False
        self.is_flushing = False  # if set, nothing is deferred to a later report

    @property
    def has_due_records(self) -> bool:
        """Whether the next report has content."""
        return bool(self._crossings) or any(self._deferred_records[key] for key in self._due_keys)

    def add_crossing(
        self, crossing: Crossing, class_names: Mapping[int, tuple[str, ...]], clock_flags: Sequence[str] = ()
    ) -> None:
        if crossing.layout_id != _EMPTY_LAYOUT_ID and (key := self._get_key(crossing, class_names)):
            self.oldest_crossing_time_s = min(self.oldest_crossing_time_s, crossing.time_s)
            series = count_messages.get_line_series(crossing.line_index, crossing.class_index, crossing.direction_index)
            first_sequence = max(crossing.first_sequence, crossing.sequence - MAX_CROSSING_RELEASE_COUNT)
            self._add_row(key, series, first_sequence, crossing, clock_flags)

    def add_event(
        self, event: ObjectEvent, class_names: Mapping[int, tuple[str, ...]], clock_flags: Sequence[str] = ()
    ) -> None:
        key = self._get_key(event, class_names)
        if key and event.class_index < MAX_EVENT_CLASS_COUNT:
            shape_indexes = event.shape_index, event.second_line_index
            series = count_messages.get_event_series(event.kind, event.class_index, *shape_indexes)
            self._add_row(key, series, event.sequence, event, clock_flags)

    def add_replay_range(self, stream_id: int, first_sequence: int, last_sequence: int) -> None:
        """Call this for the stream of a replayed segment, all of whose records enter the next report."""
        self._replay_ranges[stream_id] = first_sequence, last_sequence

    def add_summary(
        self, summary: StreamSummary, class_names: Mapping[int, tuple[str, ...]], clock_flags: Sequence[str] = ()
    ) -> None:
        """A covered or moved camera's time is missing. In the other states it counts, and its time is flagged."""
        changes_alert = summary.starts_move or summary.ended_flags
        is_needed = changes_alert or summary.frame_count or summary.observed_seconds
        if not is_needed or not (key := self._get_key(summary, class_names)):
            return
        records = self._deferred_records.setdefault(key, {})
        self.has_counted = True
        is_replayed = summary.session_epoch == count_messages.REPLAY_EPOCH
        if is_replayed or changes_alert or self._shape_names.get(summary.layout_id, _EMPTY_NAMES).zones:
            self._due_keys.add(key)
        if summary.starts_move:
            records[MOVE_SERIES] = 0, 1 << _mark_seconds(summary).bit_length() - 1
        for flag in summary.ended_flags:
            series = count_messages.get_flag_end_series(_mark_seconds(summary).bit_length() - 1)
            records[series] = records.get(series, (0, 0))[0] | 1 << FLAGS.index(flag), 0
        if summary.view_state in FLAGS:
            _add_flag(records, summary.view_state, summary.observed_seconds or _mark_seconds(summary))
        if summary.is_move_pending and summary.observed_seconds:
            _add_flag(records, "moved", summary.observed_seconds)
        if summary.follows_gap and summary.frame_count:
            _add_flag(records, "low_frame_rate", summary.observed_seconds or _mark_seconds(summary))
        for flag in clock_flags if summary.observed_seconds else ():
            _add_flag(records, flag, summary.observed_seconds)
        if summary.is_takeover and summary.observed_seconds:
            _add_flag(records, "takeover", summary.observed_seconds)
        if summary.observed_seconds and summary.view_state != "covered":
            frame_count, seconds = records.get(OBSERVATION_SERIES, (0, 0))
            records[OBSERVATION_SERIES] = frame_count + summary.observed_frame_count, seconds | summary.observed_seconds
            for item in summary.occupancies:
                series = count_messages.get_zone_series(item.zone_index, item.class_index)
                total, peak = records.get(series, (0, 0))
                records[series] = total + item.total_count, max(peak, item.max_count)

    def take_report(self) -> CountReport:
        self._call_count, self.oldest_crossing_time_s = self._call_count + 1, math.inf
        crossings, self._crossings, records = self._crossings, {}, dict[_StreamKey, _Records]()
        if self.is_flushing or self._call_count % MAX_DEFERRED_REPORT_COUNT == 0:
            records, self._deferred_records = self._deferred_records, {}
        else:
            records = {key: self._deferred_records.pop(key) for key in self._due_keys}
        self._due_keys.clear()
        for key, events in crossings.items():
            items = records.setdefault(key, {})
            for event in events:
                items[event[0]] = items.get(event[0], (0, 0))[0] + 1, 0
        report = self._build_report(records, crossings)
        self._replay_ranges.clear()
        return report

    def build_tail(self) -> CountReport:
        """Return the deferred seconds without totals, so storing them beside the later report changes nothing."""
        records = {
            key: {series: (0, peak) for series, (_, peak) in items.items() if series & KIND_MASK == SECONDS_KIND}
            for key, items in self._deferred_records.items()
        }
        return self._build_report(records, {})

    def _add_row(
        self, key: _StreamKey, series: int, first_sequence: int, item: Crossing | ObjectEvent, flags: Sequence[str]
    ) -> None:
        minute = key[-1]  # within its limits, unlike `item.minute`
        time_ms = min(max(round(1000 * item.time_s) - 60_000 * minute, -_MAX_TIME_MS), _MAX_TIME_MS)
        self._crossings.setdefault(key, []).append((series, first_sequence, item.sequence, time_ms, item.track_id))
        for flag in flags:
            _add_flag(self._deferred_records.setdefault(key, {}), flag, 1 << min(max(time_ms // 1000, 0), 59))
            self._due_keys.add(key)

    def _get_key(self, item: StreamItem, class_names: Mapping[int, tuple[str, ...]]) -> _StreamKey | None:
        names = class_names.get(item.model_version)
        is_layout_known = item.layout_id in self._shape_names or item.layout_id == _EMPTY_LAYOUT_ID
        if not is_layout_known or names is None:
            return None
        minute = item.minute if 0 <= item.minute <= _MAX_MINUTE else min(max(item.minute, 0), _MAX_MINUTE)
        return item.device_id, item.layout_id, names, item.incarnation, item.session_epoch, item.stream_id, minute

    def _build_report(
        self, records: dict[_StreamKey, _Records], crossings: dict[_StreamKey, list[_Event]]
    ) -> CountReport:
        """Whole columns are converted at once, which is faster than a loop over the rows."""
        keys = sorted(itertools.compress(records, records.values()))
        device_ids, layout_ids, class_sets, *columns, minutes = list(zip(*keys, strict=True)) or [()] * 7
        class_set_indexes = {names: index for index, names in enumerate(dict.fromkeys(class_sets))}
        streams = np.zeros(len(keys), count_messages.STREAM_DTYPE)
        for name, column in zip(("incarnation", "session_epoch", "stream_id"), columns, strict=True):
            streams[name] = column
        streams["class_set_index"] = list(map(class_set_indexes.__getitem__, class_sets))
        streams["minute"] = minutes
        record_groups = list(map(records.__getitem__, keys))
        record_rows = _build_rows(
            count_messages.REPORTED_RECORD_DTYPE, list(map(dict.values, record_groups)), ("total", "peak")
        )
        record_rows["series"] = list(itertools.chain.from_iterable(record_groups))
        crossing_groups = list(map(crossings.get, keys, itertools.repeat(())))
        crossing_rows = _build_rows(count_messages.CROSSING_DTYPE, crossing_groups, _EVENT_FIELD_NAMES)
        indexes, starts = np.unique(crossing_rows["stream_index"], return_index=True)
        streams["first_sequence"][indexes] = np.minimum.reduceat(crossing_rows["first_sequence"], starts)
        streams["last_sequence"][indexes] = np.maximum.reduceat(crossing_rows["sequence"], starts)
        for index in np.flatnonzero(np.isin(streams["stream_id"], list(self._replay_ranges))).tolist():
            first_sequence, last_sequence = self._replay_ranges[streams["stream_id"][index]]
            streams["first_sequence"][index] = first_sequence
            streams["last_sequence"][index] = last_sequence
        shape_names = map(self._shape_names.get, layout_ids, itertools.repeat(_EMPTY_NAMES))
        cameras = list(map(_encode_camera, device_ids, shape_names))
        return CountReport(cameras, list(class_set_indexes), streams, record_rows, crossing_rows)


def _build_rows(
    dtype: np.dtype[np.void], groups: Sequence[Collection[tuple[int, ...]]], names: Sequence[str]
) -> NDArray[np.void]:
    """Return a row for each tuple of each stream's group, with its `stream_index` and with the tuple in `names`."""
    values = np.fromiter(itertools.chain.from_iterable(itertools.chain.from_iterable(groups)), np.int64)
    rows = np.zeros(len(values) // len(names), dtype)
    rows["stream_index"] = np.arange(len(groups)).repeat(np.fromiter(map(len, groups), np.intp))
    for index, name in enumerate(names):
        rows[name] = values[index :: len(names)]
    return rows


def _add_flag(records: _Records, flag: str, seconds: int) -> None:
    series = count_messages.get_flag_series(flag)
    seconds |= records.get(series, (0, 0))[1]
    records[series] = seconds.bit_count(), seconds


def _mark_seconds(summary: StreamSummary) -> int:
    """Return the seconds of its minute that `summary` spans."""
    end_s = summary.time_s - 60 * summary.minute
    first_second, last_second = (int(min(max(time_s, 0), 59)) for time_s in (end_s - summary.duration_s, end_s))
    return (2 << last_second) - (1 << first_second)
