"""Sums the workers' crossings and summaries into reports. No I/O.

Crossings enter the next report. Observed time and occupancy, which every camera has all the time, are held for several
reports. The seconds that are held form the tail, which stands in for them if the edge dies.
"""

import collections
from collections.abc import Mapping

import msgspec

from dpsplit.protocol import count_messages
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.count_messages import (
    FLAGS,
    KIND_MASK,
    MAX_HELD_REPORT_COUNT,
    OBSERVATION_SERIES,
    SECONDS_KIND,
    CountReport,
    CrossingEvent,
    ShapeNames,
    StreamCounts,
)
from dpsplit.protocol.feed_messages import Crossing, StreamSummary

# Two sessions that see one crossing date it within this many releases of each other.
MAX_CROSSING_RELEASE_COUNT = 30


# The first fields of StreamCounts, with the names in place of their index.
_StreamKey = tuple[str, int, int, int, tuple[ShapeNames, tuple[str, ...]], int]
_NO_CROSSINGS = msgspec.Raw(encode_message([]))


class ReportBuilder:
    def __init__(self, shape_names: Mapping[int, ShapeNames]) -> None:
        """`shape_names` is a live mapping from the identifier of each layout that the workers have received."""
        self._shape_names = shape_names
        self._crossings: dict[_StreamKey, list[CrossingEvent]] = {}
        self._held_records: dict[_StreamKey, dict[int, tuple[int, int]]] = {}  # total and peak, by series
        self._call_count = 0

    def add_crossing(self, crossing: Crossing, class_names: Mapping[int, tuple[str, ...]]) -> None:
        if key := self._get_key(crossing, class_names):
            series = count_messages.get_line_series(crossing.line_index, crossing.class_index, crossing.direction_index)
            first_sequence = max(crossing.first_sequence, crossing.sequence - MAX_CROSSING_RELEASE_COUNT)
            time_ms = round(1000 * crossing.time_s) - 60_000 * crossing.minute
            event = CrossingEvent(series, first_sequence, crossing.sequence, time_ms, crossing.track_id)
            self._crossings.setdefault(key, []).append(event)

    def add_summary(self, summary: StreamSummary, class_names: Mapping[int, tuple[str, ...]]) -> None:
        """A covered camera's time is missing. In the other flagged states it counts, and its time is marked."""
        if not (summary.frame_count or summary.observed_seconds) or not (key := self._get_key(summary, class_names)):
            return
        records = self._held_records.setdefault(key, {})
        if summary.view_state in FLAGS:
            series = count_messages.get_flag_series(summary.view_state)
            seconds = records.get(series, (0, 0))[1] | (summary.observed_seconds or _mark_seconds(summary))
            records[series] = seconds.bit_count(), seconds
        if summary.observed_seconds and summary.view_state != "covered":
            frame_count, seconds = records.get(OBSERVATION_SERIES, (0, 0))
            records[OBSERVATION_SERIES] = frame_count + summary.observed_frame_count, seconds | summary.observed_seconds
            for item in summary.occupancies:
                series = count_messages.get_zone_series(item.zone_index, item.class_index)
                total, peak = records.get(series, (0, 0))
                records[series] = total + item.total_count, max(peak, item.max_count)

    def take_report(self) -> CountReport:
        self._call_count += 1
        crossings, self._crossings, records = self._crossings, {}, {}
        if self._call_count % MAX_HELD_REPORT_COUNT == 0:
            records, self._held_records = self._held_records, {}
        fields = {
            key: [value for series, (total, peak) in items.items() for value in (series, total, peak)]
            for key, items in records.items()
        }
        for key, events in crossings.items():
            for series, count in collections.Counter([event.series for event in events]).items():
                fields.setdefault(key, []).extend((series, count, 0))
        return _build_report(fields, crossings)

    def build_tail(self) -> CountReport:
        """Return the held seconds without totals, so that storing them beside the later report changes nothing."""
        fields = {
            key: [
                value
                for series, (_, peak) in items.items()
                if series & KIND_MASK == SECONDS_KIND
                for value in (series, 0, peak)
            ]
            for key, items in self._held_records.items()
        }
        return _build_report(fields, {})

    def _get_key(self, item: Crossing | StreamSummary, class_names: Mapping[int, tuple[str, ...]]) -> _StreamKey | None:
        """Return None for a camera without lines and zones."""
        if item.layout_id not in self._shape_names or item.model_version not in class_names or item.minute < 0:
            return None
        names = self._shape_names[item.layout_id], class_names[item.model_version]
        return item.device_id, item.incarnation, item.session_epoch, item.stream_id, names, item.minute


def _build_report(
    fields: Mapping[_StreamKey, list[int]], crossings: Mapping[_StreamKey, list[CrossingEvent]]
) -> CountReport:
    name_indexes: dict[tuple[ShapeNames, tuple[str, ...]], int] = {}
    streams = []
    for key, records in fields.items():
        if records:
            index = name_indexes.setdefault(key[4], len(name_indexes))
            streams.append(stream := StreamCounts(*key[:4], index, key[5], 0, 0, 0, records, _NO_CROSSINGS))
            if events := crossings.get(key):
                stream.first_sequence = min(event.first_sequence for event in events)
                stream.last_sequence = max(event.sequence for event in events)
                stream.crossing_count, stream.crossings = len(events), msgspec.Raw(encode_message(events))
    return CountReport(list(name_indexes), streams)


def _mark_seconds(summary: StreamSummary) -> int:
    """Return the seconds of its minute that `summary` spans."""
    end_s = summary.time_s - 60 * summary.minute
    first_second, last_second = (int(min(max(time_s, 0), 59)) for time_s in (end_s - summary.duration_s, end_s))
    return (2 << last_second) - (1 << first_second)
