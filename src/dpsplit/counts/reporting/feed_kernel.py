"""The compiled passes that enter a chunk's releases and tracked frames into the feed's totals."""

from typing import NamedTuple

import numpy as np

from dpsplit.common.edge_compilation import compile_cached, compile_inline
from dpsplit.counts.reporting import frame_gaps, recent_replies, stream_totals, watched_rows
from dpsplit.counts.reporting.exchange import Releases
from dpsplit.counts.reporting.stream_totals import StreamArrays
from dpsplit.counts.reporting.watched_rows import WatchedArrays
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.counts.tracking.counting import (
    CounterArrays,
    Counts,
    count_frame,
    prefetch_layout,
    prefetch_paths,
    restart_counting,
)
from dpsplit.counts.tracking.kernel import BatchOutput, find_level
from dpsplit.counts.tracking.records import TrackedFrames, build_dtype
from dpsplit.counts.tracking.vector import prefetch_rows

NO_SEQUENCE = 2**63 - 1
# Where tracked frames come from: later releases, a flush of the head, or `build_ending_frames`.
CURRENT, FLUSHED, ENDING = range(3)

SESSION_DTYPE = build_dtype(
    class_set=np.int64,  # a number for the class names of its tracks, or 0 before its first release
    spec_id=np.int64,  # this and the next: of its newest release
    model_version=np.int64,
    first_sequence=np.int64,  # that the device has sent under the session's epoch
    first_followed_sequence=np.int64,  # from which the counter has state. During a handover, it has no output.
    first_counted_sequence=np.int64,
    gap_release_count=np.int64,
    handover_release_count=np.int64,
    **frame_gaps.SESSION_FIELDS,
    has_new_reply=np.bool_,  # since the previous snapshot
    has_waiting_frames=np.bool_,  # in the head's smoother
    is_watched=np.bool_,
)


class FeedArrays(NamedTuple):
    sessions: Array
    replies: Array
    streams: StreamArrays
    watched: WatchedArrays
    counter: CounterArrays
    frame_counts: Counts  # scratch space


@compile_cached
def find_unprepared(sessions: Array, releases: Releases, spec_id: int, start: int, release_count: int) -> int:
    """Return the next row that changes its session's specification, version or counting, or `release_count`."""
    for row in range(start, release_count):
        session = sessions[releases.session_ids[row]]
        if session.spec_id != spec_id or session.model_version != releases.versions[row]:
            return row
        if releases.is_counted[row] and session.first_sequence == NO_SEQUENCE:
            return row
    return release_count


@compile_inline
def _prefetch_session(arrays: FeedArrays, session_id: int, sequence: int) -> None:
    prefetch_rows(arrays.streams.totals, session_id, session_id + 1)
    prefetch_rows(arrays.streams.zone_totals[session_id, 0], 0, 1)
    prefetch_rows(arrays.streams.latest_tracks[session_id], 0, 1)
    recent_replies.prefetch_slot(arrays.replies, session_id, sequence)
    prefetch_layout(arrays.counter, session_id)


@compile_cached
def add_releases(
    arrays: FeedArrays,
    releases: Releases,
    output: BatchOutput,
    levels: Array,
    index_size_bytes: int,
    missed_index: int,
    release_count: int,
    time_s: float,
) -> tuple[int, int]:
    """Return the number of tracked frames in `output`, and that of the watched releases that await conversion."""
    for row in range(release_count):
        _prefetch_session(arrays, releases.session_ids[row], releases.sequences[row])
    for row in range(release_count):
        session_id = releases.session_ids[row]
        sequence = releases.sequences[row]
        session = arrays.sessions[session_id]
        reply = output.replies[row, : output.reply_sizes[row]]
        recent_replies.store_reply(arrays.replies, session_id, sequence, reply)
        level = find_level(levels, releases.costs[row])
        payload = releases.payloads[row, : level.slot_count * index_size_bytes]
        if sequence > session.first_sequence and frame_gaps.follows_lost_releases(session, sequence):
            arrays.streams.totals[session_id].last_gap_time_s = time_s
        frame_gaps.add_release(session, sequence, payload, index_size_bytes, missed_index)
        session.has_new_reply = releases.is_counted[row]
        session.has_waiting_frames = True
        if releases.is_counted[row]:
            total = arrays.streams.totals[session_id]
            total.last_release_time_s = time_s
            total.last_release_sequence = sequence
            total.last_timestamp_ms = releases.timestamps_ms[row]
            total.model_version = releases.versions[row]
            total.missed_slot_count += frame_gaps.estimate_missed_count(session, level)
            if session.is_watched:
                watched_rows.add_release(arrays.watched, releases, row, payload, reply)
    return output.counts[0], arrays.watched.row_counts[0].release_count


@compile_inline
def _follow_gap(arrays: FeedArrays, frame: Record) -> None:
    """The device replays the releases of a gap, so no crossing spans one, and the later ones form a new stream."""
    session = arrays.sessions[frame.session_id]
    total = arrays.streams.totals[frame.session_id]
    has_earlier_frame = total.last_sequence >= session.first_sequence
    if has_earlier_frame and frame.sequence - total.last_sequence > session.gap_release_count:
        total.gap_count += 1
        session.first_counted_sequence = frame.sequence + session.handover_release_count
        restart_counting(arrays.counter, frame.session_id)


@compile_cached
def add_frames(
    arrays: FeedArrays, tracked: TrackedFrames, class_indexes: Array, origin: int, start: int, end: int, time_s: float
) -> int:
    """Add the frames from `start` to `end` while rows are free, and return the next frame's index."""
    streams = arrays.streams
    for frame_index in range(start, end):
        if not (stream_totals.has_free_rows(streams) and watched_rows.has_free_rows(arrays.watched)):
            return frame_index
        prefetch_paths(arrays.counter, tracked.frames[min(frame_index + 1, end - 1)].session_id)
        frame = tracked.frames[frame_index]
        session = arrays.sessions[frame.session_id]
        _follow_gap(arrays, frame)
        is_flagged, is_in_gap = frame_gaps.find_gap(session, frame.sequence)
        is_counted = frame.sequence >= session.first_counted_sequence and not is_in_gap
        if is_flagged:
            streams.totals[frame.session_id].last_gap_time_s = time_s
        if origin != ENDING and session.is_watched:
            watched_rows.add_frame(arrays.watched, frame, tracked.tracks)
        if origin != ENDING and frame.sequence >= session.first_sequence:
            stream_totals.add_frame(streams, frame, tracked.tracks, is_counted and origin == CURRENT, time_s)
        if frame.sequence < session.first_followed_sequence or is_in_gap:
            continue
        crossing_count, occupant_count, event_count = count_frame(
            arrays.counter, tracked, frame_index, arrays.frame_counts
        )
        if is_counted:
            for event in arrays.frame_counts.events[:event_count]:
                stream_totals.add_event(streams, event, frame, time_s)
            for crossing in arrays.frame_counts.crossings[:crossing_count]:
                stream_totals.add_crossing(streams, crossing, session.first_counted_sequence, time_s)
            if origin == CURRENT:
                occupants = arrays.frame_counts.occupants[:occupant_count]
                stream_totals.add_occupants(streams.zone_totals[frame.session_id], occupants, class_indexes)
    return end
