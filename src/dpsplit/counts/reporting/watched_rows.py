"""Copies of the watched cameras' releases and tracked frames, which compiled code makes for `WatchedCameras`."""

from typing import NamedTuple

import numpy as np

from dpsplit.common.edge_compilation import compile_inline, copy_items
from dpsplit.counts.reporting.exchange import TRACK_DTYPE, Releases
from dpsplit.counts.tracking.compilation import Array, Record
from dpsplit.counts.tracking.records import MAX_TRACK_COUNT, build_dtype
from dpsplit.detector.replies import MAX_REPLY_SIZE_BYTES
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES

_RELEASE_DTYPE = build_dtype(
    session_id=np.int64,
    sequence=np.int64,
    timestamp_ms=np.int64,
    cost=np.int64,
    version=np.int64,
    reply_size_bytes=np.int64,
    reply=(np.uint8, MAX_REPLY_SIZE_BYTES),
    payload=(np.uint8, MAX_DATAGRAM_BYTES),
)
_FRAME_DTYPE = build_dtype(session_id=np.int64, sequence=np.int64, track_count=np.int64)
_ROW_COUNTS_DTYPE = build_dtype(release_count=np.int64, frame_count=np.int64, track_count=np.int64)


class WatchedArrays(NamedTuple):
    releases: Array
    frames: Array
    tracks: Array  # in the order of their frames
    row_counts: Array  # one record


def create_arrays(row_count: int) -> WatchedArrays:
    return WatchedArrays(
        np.zeros(row_count, _RELEASE_DTYPE),
        np.zeros(row_count, _FRAME_DTYPE),
        np.zeros(row_count * MAX_TRACK_COUNT, TRACK_DTYPE),
        np.zeros(1, _ROW_COUNTS_DTYPE),
    )


@compile_inline
def has_free_rows(arrays: WatchedArrays) -> bool:
    """Return whether one more frame fits."""
    return bool(arrays.row_counts[0].frame_count < len(arrays.frames))


@compile_inline
def add_release(arrays: WatchedArrays, releases: Releases, row: int, payload: Array, reply: Array) -> None:
    counts = arrays.row_counts[0]
    release = arrays.releases[counts.release_count]
    counts.release_count += 1
    release.session_id = releases.session_ids[row]
    release.sequence = releases.sequences[row]
    release.timestamp_ms = releases.timestamps_ms[row]
    release.cost = releases.costs[row]
    release.version = releases.versions[row]
    release.reply_size_bytes = len(reply)
    copy_items(release.reply, reply)
    copy_items(release.payload, payload)


@compile_inline
def copy_track(destination: Record, track: Record) -> None:
    """Write one of the head's tracks as a record of TRACK_DTYPE."""
    destination.track_id = track.track_id
    copy_items(destination.box, track.box)
    destination.box[4] = track.score
    destination.box[5] = track.class_index


@compile_inline
def add_frame(arrays: WatchedArrays, frame: Record, tracks: Array) -> None:
    counts = arrays.row_counts[0]
    row = arrays.frames[counts.frame_count]
    counts.frame_count += 1
    row.session_id = frame.session_id
    row.sequence = frame.sequence
    row.track_count = frame.track_count
    for track in tracks[frame.track_start : frame.track_start + frame.track_count]:
        copy_track(arrays.tracks[counts.track_count], track)
        counts.track_count += 1
