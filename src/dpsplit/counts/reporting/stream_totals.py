"""Each stream's running totals, and the rows of summaries and crossings that compiled code derives from them."""

from typing import NamedTuple

import numpy as np

from dpsplit.common.edge_compilation import compile_cached, compile_inline
from dpsplit.counts.reporting.watched_rows import copy_track
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.counts.tracking.counting import MAX_FRAME_ROW_COUNT
from dpsplit.counts.tracking.objects import MAX_FRAME_EVENT_COUNT
from dpsplit.counts.tracking.records import build_dtype
from dpsplit.counts.tracking.scene_states import COVERED, MOVED
from dpsplit.protocol.camera_layout import MAX_ZONE_COUNT
from dpsplit.protocol.datagrams import TIMESTAMP_MODULUS
from dpsplit.protocol.feed_messages import LIVENESS_INTERVAL_S

SUMMARY_INTERVAL_S = 1  # divides a minute
TAKEOVER_DURATION_S = 5  # of observed frames; new tracks lose up to 4.7 s of crossings (docs/accuracy.md)
_MAX_CROSSING_LAG_S = 1.0  # by which a crossing is dated before the newest release

TOTALS_DTYPE = build_dtype(
    # Since the previous summary.
    start_time_s=np.float64,
    frame_count=np.int64,
    observed_seconds=np.int64,
    observed_frame_count=np.int64,
    # Of the newest tracked frame.
    last_sequence=np.int64,
    state=np.int64,
    track_count=np.int64,
    last_observed_time_s=np.float64,
    # Of the newest release.
    last_release_time_s=np.float64,
    last_release_sequence=np.int64,
    last_timestamp_ms=np.int64,
    model_version=np.int64,
    silence_timeout_s=np.float64,
    takeover_frame_count=np.float64,  # the observed frames that remain until a takeover has ended
    gap_count=np.int64,  # of the gaps in its sequences
    last_gap_time_s=np.float64,  # of the latest frame in a gap of the video
    missed_slot_count=np.float64,  # an estimate, since `SessionOutcomes` last took it
    # Of the previous liveness, and since then.
    reported_state=np.int64,
    reported_version=np.int64,
    unreported_frame_count=np.int64,
    unreported_duration_s=np.float64,
    is_liveness_due=np.bool_,
)
# Most fields are those of exchange.STREAM_SUMMARY_DTYPE and StreamLiveness.
SUMMARY_DTYPE = build_dtype(
    session_id=np.int64,
    minute=np.int64,
    model_version=np.int64,
    time_s=np.float64,
    duration_s=np.float64,
    frame_count=np.int64,
    observed_seconds=np.int64,
    observed_frame_count=np.int64,
    occupancy_end=np.int64,  # its occupancy rows follow those of the previous summary
    state=np.int64,
    last_release_time_s=np.float64,
    unreported_frame_count=np.int64,
    unreported_duration_s=np.float64,
    is_takeover=np.bool_,
    follows_gap=np.bool_,
    has_liveness=np.bool_,
    is_closed=np.bool_,
)
# The session, its number of gaps so far, and the last fields of exchange.Crossing.
CROSSING_DTYPE = build_dtype(
    session_id=np.int64,
    gap_count=np.int64,
    minute=np.int64,
    model_version=np.int64,
    time_s=np.float64,
    first_sequence=np.int64,
    sequence=np.int64,
    line_index=np.int64,
    class_index=np.int64,
    direction_index=np.int64,
    track_id=np.int64,
)
# The same two, and the last fields of exchange.ObjectEvent.
EVENT_DTYPE = build_dtype(
    session_id=np.int64,
    gap_count=np.int64,
    minute=np.int64,
    model_version=np.int64,
    time_s=np.float64,
    **dict.fromkeys(("sequence", "track_id", "kind", "class_index", "shape_index", "second_line_index"), np.int64),
)
ZONE_TOTALS_DTYPE = build_dtype(total_count=np.int32, max_count=np.int32, current_count=np.int32)
ROW_COUNTS_DTYPE = build_dtype(
    summary_count=np.int64, occupancy_count=np.int64, crossing_count=np.int64, event_count=np.int64
)


class StreamArrays(NamedTuple):
    totals: Array  # by session
    latest_tracks: Array  # by session
    zone_totals: Array  # by session, zone and class
    summaries: Array
    occupancies: Array
    crossings: Array
    events: Array
    row_counts: Array  # one record


@compile_inline
def has_free_rows(arrays: StreamArrays) -> bool:
    """Return whether one more summary and one frame's crossings and events fit."""
    counts = arrays.row_counts[0]
    return bool(
        counts.summary_count < len(arrays.summaries)
        and counts.occupancy_count + MAX_ZONE_COUNT * arrays.zone_totals.shape[2] <= len(arrays.occupancies)
        and counts.crossing_count + MAX_FRAME_ROW_COUNT <= len(arrays.crossings)
        and counts.event_count + MAX_FRAME_EVENT_COUNT <= len(arrays.events)
    )


@compile_inline
def _mark_seconds(total: Record, time_s: float, minute: int) -> None:
    """Mark the seconds of `minute` from the previous observed frame, if that is recent, up to `time_s`."""
    if 0 <= time_s - total.last_observed_time_s <= total.silence_timeout_s:
        first_second = max(0, int(total.last_observed_time_s - 60 * minute))
        total.observed_seconds |= (2 << min(59, int(time_s - 60 * minute))) - (1 << first_second)


@compile_inline
def _take_occupancies(arrays: StreamArrays, session_id: int) -> None:
    counts = arrays.row_counts[0]
    for zone_index in range(MAX_ZONE_COUNT):
        for class_index in range(arrays.zone_totals.shape[2]):
            zone = arrays.zone_totals[session_id, zone_index, class_index]
            if zone.total_count:
                row = arrays.occupancies[counts.occupancy_count]
                row.zone_index = zone_index
                row.class_index = class_index
                row.total_count = zone.total_count
                row.max_count = zone.max_count
                zone.total_count = zone.max_count = 0
                counts.occupancy_count += 1


@compile_inline
def _take_liveness(total: Record, summary: Record) -> None:
    """A summary carries the stream's state when that has changed, and at regular intervals."""
    summary.last_release_time_s = total.last_release_time_s
    summary.unreported_frame_count = total.unreported_frame_count + summary.frame_count
    summary.unreported_duration_s = total.unreported_duration_s + summary.duration_s
    has_changed = total.state != total.reported_state or total.model_version != total.reported_version
    is_due = total.is_liveness_due or summary.unreported_duration_s >= LIVENESS_INTERVAL_S - 0.5
    summary.has_liveness = has_changed or is_due or summary.is_closed
    total.unreported_frame_count = 0 if summary.has_liveness else summary.unreported_frame_count
    total.unreported_duration_s = 0.0 if summary.has_liveness else summary.unreported_duration_s
    total.reported_state = total.state
    total.reported_version = total.model_version
    total.is_liveness_due = False


@compile_inline
def _summarize_stream(arrays: StreamArrays, session_id: int, time_s: float, is_closed: bool) -> None:
    total = arrays.totals[session_id]
    counts = arrays.row_counts[0]
    summary = arrays.summaries[counts.summary_count]
    counts.summary_count += 1
    _take_occupancies(arrays, session_id)
    summary.session_id = session_id
    summary.minute = time_s // 60
    summary.model_version = total.model_version
    summary.time_s = time_s
    summary.duration_s = max(0.0, time_s - total.start_time_s)
    summary.frame_count = total.frame_count
    summary.observed_seconds = total.observed_seconds
    summary.observed_frame_count = total.observed_frame_count
    summary.occupancy_end = counts.occupancy_count
    summary.state = total.state
    summary.is_takeover = total.takeover_frame_count > 0
    summary.follows_gap = abs(time_s - total.last_gap_time_s) < TAKEOVER_DURATION_S + SUMMARY_INTERVAL_S
    summary.is_closed = is_closed
    _take_liveness(total, summary)
    total.takeover_frame_count -= total.observed_frame_count
    total.start_time_s = time_s
    total.frame_count = total.observed_seconds = total.observed_frame_count = 0


@compile_cached
def summarize_streams(arrays: StreamArrays, session_ids: Array, count: int, time_s: float, is_closed: bool) -> int:
    """Summarise the first `count` of `session_ids` while rows are free, and return how many that were."""
    for index in range(count):
        if not has_free_rows(arrays):
            return index
        _summarize_stream(arrays, session_ids[index], time_s, is_closed)
    return count


@compile_cached
def end_minute(totals: Array, session_ids: Array, time_s: float, minute: int) -> None:
    for session_id in session_ids:
        _mark_seconds(totals[session_id], time_s, minute)


@compile_inline
def add_frame(arrays: StreamArrays, frame: Record, tracks: Array, is_observed: bool, time_s: float) -> None:
    """A summary has one scene state, so a change of state ends it early."""
    total = arrays.totals[frame.session_id]
    if frame.state != total.state:
        _summarize_stream(arrays, frame.session_id, time_s, False)
    total.frame_count += 1
    total.last_sequence = frame.sequence
    total.state = frame.state
    total.track_count = 0
    for track in tracks[frame.track_start : frame.track_start + frame.track_count]:
        if track.is_confirmed:
            copy_track(arrays.latest_tracks[frame.session_id, total.track_count], track)
            total.track_count += 1
    if is_observed and frame.state not in (COVERED, MOVED):
        _mark_seconds(total, time_s, int(time_s // 60))
        total.observed_seconds |= 1 << int(time_s % 60)
        total.observed_frame_count += 1
        total.last_observed_time_s = time_s
    else:
        total.last_observed_time_s = -np.inf


@compile_inline
def add_occupants(zone_totals: Array, occupants: Array, class_indexes: Array) -> None:
    """Add one frame's `occupants` to its stream's `zone_totals`, each under `class_indexes[its class]`."""
    for occupant in occupants:
        zone = zone_totals[occupant.zone_index, class_indexes[occupant.class_index]]
        zone.total_count += 1
        zone.current_count += 1
        zone.max_count = max(zone.max_count, zone.current_count)
    for occupant in occupants:
        zone_totals[occupant.zone_index, class_indexes[occupant.class_index]].current_count = 0


@compile_inline
def _fill_stream_fields(arrays: StreamArrays, row: Record, frame: Record, time_s: float) -> None:
    """Date a crossing's or an event's `row` by the arrival of the release of `frame`."""
    total = arrays.totals[frame.session_id]
    lag_s = (total.last_timestamp_ms - frame.timestamp_ms) % TIMESTAMP_MODULUS / 1000
    row.session_id = frame.session_id
    row.gap_count = total.gap_count
    row.minute = time_s // 60
    row.model_version = total.model_version
    row.time_s = total.last_release_time_s - min(lag_s, _MAX_CROSSING_LAG_S)
    row.sequence = frame.sequence


@compile_inline
def add_event(arrays: StreamArrays, event: Record, frame: Record, time_s: float) -> None:
    counts = arrays.row_counts[0]
    row = arrays.events[counts.event_count]
    counts.event_count += 1
    _fill_stream_fields(arrays, row, frame, time_s)
    row.track_id = event.track_id
    row.kind = event.kind
    row.class_index = event.class_index
    row.shape_index = event.shape_index
    row.second_line_index = event.second_line_index


@compile_inline
def add_crossing(arrays: StreamArrays, crossing: Record, first_counted_sequence: int, time_s: float) -> None:
    counts = arrays.row_counts[0]
    row = arrays.crossings[counts.crossing_count]
    counts.crossing_count += 1
    _fill_stream_fields(arrays, row, crossing, time_s)
    row.first_sequence = max(crossing.first_sequence, first_counted_sequence)
    row.line_index = crossing.line_index
    row.class_index = crossing.class_index
    row.direction_index = crossing.direction_index
    row.track_id = crossing.track_id
