"""An edge worker's head, and what the feed takes from it: tracked frames, crossings and occupancy."""

import itertools
import math
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.compilation import bind_arguments
from dpsplit.counts.reporting import feed_kernel, recent_replies
from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput, LatestFrame, LayoutUpdate, Releases, Summaries
from dpsplit.counts.reporting.feed_kernel import NO_SEQUENCE
from dpsplit.counts.reporting.stream_table import Stream, StreamTable
from dpsplit.counts.reporting.watched_cameras import CONVERSION_ROW_COUNT, WatchedCameras
from dpsplit.counts.tracking.compilation import Array
from dpsplit.counts.tracking.counting import TrackCounter, allocate_counts, build_ending_frames
from dpsplit.counts.tracking.head import Head, allocate_batch_output, build_spec_tables
from dpsplit.counts.tracking.kernel import ReleaseBatch
from dpsplit.counts.tracking.records import TrackedFrames
from dpsplit.detector.spec import ModelSpec
from dpsplit.protocol.camera_layout import CameraLayout
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import create_stream_id
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES, MAX_SESSION_COUNT
from dpsplit.protocol.messages import CameraDescription
from dpsplit.protocol.replay_messages import compute_gap_release_count, compute_handover_release_count

# Two edges' filters place a crossing some frames apart, so a session that takes over counts after this delay.
TAKEOVER_DELAY_S = 0.25
MAX_CHUNK_SIZE = 256  # releases per pass through the head
_MAX_LAYOUT_COUNT = 40  # per call of `apply_layouts`, which then takes about 2 ms
_MAX_VERSION_COUNT = 64
_NO_CLASS_INDEXES = np.zeros(0, np.intp)


class _Passes(NamedTuple):
    """The compiled passes over a chunk, bound to a feed's buffers and one specification."""

    spec: ModelSpec
    class_set: int
    run_head: Callable[[int], None]
    add_releases: Callable[[int, float], tuple[int, int]]
    add_frames: Callable[[int, int, float], int]


class WorkerFeed:
    """The head runs every release. Only those that a device has sent under its session's epoch enter the feed."""

    def __init__(
        self, get_monotonic_time_s: Callable[[], float] = time.monotonic, session_count: int = MAX_SESSION_COUNT
    ) -> None:
        self._get_monotonic_time_s = get_monotonic_time_s
        self._command = FeedCommand(time.time() - get_monotonic_time_s())
        self._head = Head(session_count)
        self._counter = TrackCounter(session_count)
        self._table = StreamTable(session_count)
        self._sessions = np.zeros(session_count, feed_kernel.SESSION_DTYPE)
        self._streams: dict[int, Stream] = {}  # of every session; the table has those that have an epoch
        self._watched = WatchedCameras(self._streams, self._sessions["is_watched"], MAX_CHUNK_SIZE)
        self.replies = recent_replies.create_replies(session_count)
        self.chunk = Releases(
            session_ids=np.zeros(MAX_CHUNK_SIZE, np.intp),
            sequences=np.zeros(MAX_CHUNK_SIZE, np.int64),
            timestamps_ms=np.zeros(MAX_CHUNK_SIZE, np.int64),
            costs=np.zeros(MAX_CHUNK_SIZE, np.int64),
            versions=np.zeros(MAX_CHUNK_SIZE, np.int64),
            is_counted=np.zeros(MAX_CHUNK_SIZE, np.bool_),
            payloads=np.zeros((MAX_CHUNK_SIZE, MAX_DATAGRAM_BYTES), np.uint8),
        )
        self.output = allocate_batch_output(MAX_CHUNK_SIZE)
        self._arrays = feed_kernel.FeedArrays(
            self._sessions,
            self.replies,
            self._table.arrays,
            self._watched.arrays,
            self._counter.arrays,
            allocate_counts(),
        )
        self._find_unprepared = bind_arguments(feed_kernel.find_unprepared, self._sessions, self.chunk)
        self._passes: dict[int, _Passes] = {}  # by the identity of the specification, whose hash is slow
        self._layout_updates: dict[int, LayoutUpdate] = {}  # by session
        self._class_names: dict[int, tuple[str, ...]] = {}  # by version
        self._class_set_numbers: dict[tuple[str, ...], int] = {}
        self._new_device_ids: set[str] = set()
        self._advance_time()

    @property
    def has_pending_layouts(self) -> bool:
        return bool(self._layout_updates)

    def add_spec(self, spec: ModelSpec) -> None:
        """Prepare for releases of `spec`, so that the first one does not wait for its tables."""
        self._bind_passes(spec)

    def open_session(self, session_id: int, device_id: str, incarnation: int, camera: CameraDescription) -> None:
        """A standby session also gets its state here, so that a mass takeover does not stall the worker."""
        self._streams[session_id] = Stream(device_id, incarnation, camera, create_stream_id(camera.run_tag))
        self._head.allocate_session(session_id, fps=camera.fps)
        self._counter.clear_layout(session_id)
        self._new_device_ids.add(device_id)  # so that the edge has fetched the layout before a takeover
        recent_replies.clear_session(self.replies, session_id)
        self._sessions[session_id] = 0
        session = self._sessions[session_id]
        session["first_sequence"] = session["first_counted_sequence"] = session["first_followed_sequence"] = NO_SEQUENCE
        session["gap_release_count"] = compute_gap_release_count(camera.fps) if camera.replays_gaps else NO_SEQUENCE
        session["handover_release_count"] = compute_handover_release_count(camera.fps)

    def set_prior(self, session_id: int, prior: Array) -> None:
        """Start a new session with the `copy_prior` of an earlier one of its camera."""
        self._streams[session_id].prior = prior

    def copy_prior(self, session_id: int) -> Array:
        return self._head.copy_prior(session_id)

    def start_stream(self, session_id: int, epoch: int) -> None:
        """The device has given its counting to the session."""
        stream = self._streams[session_id]
        stream.epoch = epoch
        self._table.add_stream(session_id, stream)
        self._watched.set_watched(session_id, stream.device_id in self._command.watched_device_ids)
        self._new_device_ids.add(stream.device_id)

    def close_sessions(self, session_ids: Sequence[int]) -> None:
        self._advance_time()
        self._flush_sessions(np.array(session_ids, np.intp))
        self._table.remove_streams([index for index in session_ids if index in self._table.streams])
        for session_id in session_ids:
            self._watched.set_watched(session_id, False)
            self._layout_updates.pop(session_id, None)
            del self._streams[session_id]

    def process_releases(self, releases: Releases, spec: ModelSpec) -> None:
        """Process any number of releases through `chunk`."""
        for start in range(0, len(releases.session_ids), MAX_CHUNK_SIZE):
            *columns, payloads = (column[start : start + MAX_CHUNK_SIZE] for column in releases)
            for buffer, column in zip(self.chunk, columns, strict=False):
                cast(NDArray[np.generic], buffer)[: len(column)] = column
            self.chunk.payloads[: len(payloads), : payloads.shape[1]] = payloads
            self.process_chunk(len(payloads), spec)

    def process_chunk(self, release_count: int, spec: ModelSpec) -> None:
        """Run the first rows of `chunk`, whose sequences rise within each session. `output` gets their replies."""
        passes = self._passes.get(id(spec)) or self._bind_passes(spec)
        table = self._table
        self._advance_time()
        row = self._find_unprepared(id(spec), 0, release_count)
        while row < release_count:
            self._prepare_session(row, passes)
            row = self._find_unprepared(id(spec), row + 1, release_count)
        passes.run_head(release_count)
        frame_count, watched_count = passes.add_releases(release_count, table.time_s)
        frame_index = passes.add_frames(0, frame_count, table.time_s)
        while frame_index < frame_count:
            self._convert_rows()
            frame_index = passes.add_frames(frame_index, frame_count, table.time_s)
        if watched_count >= CONVERSION_ROW_COUNT:
            self._watched.convert_rows()

    def add_reordered_release(self, session_id: int, sequence: int, timestamp_ms: int, cost: int, version: int) -> None:
        """Add a counted release that arrived after a later one of its session. It advances no track."""
        self._table.totals["frame_count"][session_id] += 1
        self._watched.add_untracked_release(session_id, sequence, timestamp_ms, cost, version)

    def update_outcomes(self, records: NDArray[np.void], now_s: float) -> NDArray[np.float64]:
        """Read the session table's `records`, and return the frames since the previous call, by outcome."""
        table = self._table
        return table.outcomes.update_streams(table.get_session_ids(), records, table.totals, now_s)

    def count_small_networks(self, session_ids: NDArray[np.intp]) -> int:
        return self._table.outcomes.count_small_networks(session_ids)

    def run_command(self, command: FeedCommand, idle_reasons: dict[int, str] | None = None) -> bytes:
        """Apply `command`, and return an encoded FeedOutput. `idle_reasons` are by session."""
        table = self._table
        table.set_idle_reasons(idle_reasons or {})
        self._advance_time()
        session_ids = table.get_session_ids()
        self._flush_sessions(session_ids[table.is_silent(session_ids)])
        if command.watched_device_ids != self._command.watched_device_ids:
            watched_ids = set(command.watched_device_ids)
            for session_id, stream in table.streams.items():
                self._watched.set_watched(session_id, stream.device_id in watched_ids)
        self._command = command
        if command.layouts:
            self._queue_layouts({update.device_id: update for update in command.layouts})
        self.apply_layouts()
        output = FeedOutput(
            new_device_ids=list(self._new_device_ids),
            class_names=self._class_names,
            crossings=table.crossings,
            summaries=table.summaries,
            liveness=table.liveness,
            frame_parts=self._watched.take_parts(),
            snapshot=self._take_snapshot(session_ids) if command.needs_snapshot else [],
            events=table.events,
        )
        table.events = []
        table.crossings = []
        table.summaries = Summaries()
        table.liveness = []
        return encode_message(output)

    def end_summaries(self) -> None:
        """Summarise every stream now, so that the next `run_command` returns all frames so far."""
        self._table.summarize_streams(self._table.get_session_ids())

    def apply_layouts(self) -> None:
        """Apply some pending layouts. A new stream's first liveness leaves now, so that the service learns of it."""
        session_ids = list(itertools.islice(self._layout_updates, _MAX_LAYOUT_COUNT))
        self._table.summarize_streams(session_ids)
        self._table.convert_rows()
        for session_id in session_ids:
            stream = self._streams[session_id]
            update = self._layout_updates.pop(session_id)
            if stream.layout_id != update.layout_id:
                stream.layout_id = update.layout_id
                self._counter.update_layout(session_id, decode_message(update.layout, CameraLayout), stream.letterbox)

    def _advance_time(self) -> None:
        self._table.advance_time(self._get_monotonic_time_s() + self._command.clock_offset_s)

    def _convert_rows(self) -> None:
        self._table.convert_rows()
        self._watched.convert_rows()

    def _queue_layouts(self, updates: dict[str, LayoutUpdate]) -> None:
        self._new_device_ids -= updates.keys()
        self._table.convert_rows()
        pending = self._layout_updates
        for session_id, stream in self._table.streams.items():
            update = updates.get(stream.device_id)
            if update and (stream.layout_id != update.layout_id or not stream.has_liveness or session_id in pending):
                pending[session_id] = update

    def _bind_passes(self, spec: ModelSpec) -> _Passes:
        names = spec.class_names
        if self._table.reserve_classes(len(names)) or len(self._passes) >= _MAX_VERSION_COUNT:
            self._arrays = self._arrays._replace(streams=self._table.arrays)
            self._passes.clear()
        chunk = self.chunk
        batch = ReleaseBatch(chunk.session_ids, chunk.sequences, chunk.timestamps_ms, chunk.costs, chunk.payloads)
        layout_arguments = build_spec_tables(spec).levels, spec.layout.index_dtype.itemsize, spec.layout.cell_count
        # Classes with one name share a zone's maximum occupancy.
        class_indexes = np.array([names.index(name) for name in names], np.intp)
        self._passes[id(spec)] = _Passes(
            spec,
            self._class_set_numbers.setdefault(names, len(self._class_set_numbers) + 1),
            self._head.bind_buffers(batch, self.output, spec=spec),
            bind_arguments(feed_kernel.add_releases, self._arrays, chunk, self.output, *layout_arguments),
            bind_arguments(
                feed_kernel.add_frames, self._arrays, self.output.tracked, class_indexes, feed_kernel.CURRENT
            ),
        )
        return self._passes[id(spec)]

    def _prepare_session(self, row: int, passes: _Passes) -> None:
        """Tracks continue under a version with the same classes. Identifiers start above those of earlier sessions."""
        session_id = self.chunk.session_ids.item(row)
        sequence = self.chunk.sequences.item(row)
        session = self._sessions[session_id]
        stream = self._streams[session_id]
        if session["is_watched"]:
            self._watched.convert_rows()  # they have the previous specification
        if session["class_set"] != passes.class_set:
            if session["class_set"]:
                self._flush_sessions(np.array([session_id], np.intp))
                self._table.summarize_streams([session_id] if session["first_sequence"] != NO_SEQUENCE else [])
                self._table.totals["track_count"][session_id] = 0  # the latest tracks have the previous classes
                self._counter.mark_takeover(session_id)
            session["class_set"] = passes.class_set
            self._head.reset_session(
                session_id,
                fps=stream.camera.fps,
                letterbox=stream.letterbox,
                first_track_id=sequence % 2**48,
                prior=stream.prior,
            )
        if self.chunk.is_counted[row] and session["first_sequence"] == NO_SEQUENCE:
            delay_frame_count = math.ceil(TAKEOVER_DELAY_S * stream.camera.fps) if stream.epoch > 1 else 0
            session["first_sequence"] = sequence
            session["first_counted_sequence"] = session["first_followed_sequence"] = sequence + delay_frame_count
            if stream.camera.is_in_gap:
                session["first_counted_sequence"] = sequence + session["handover_release_count"]
            if stream.epoch > 1:
                self._counter.mark_takeover(session_id)
        stream.spec = passes.spec
        session["spec_id"] = id(passes.spec)
        session["model_version"] = version = self.chunk.versions.item(row)
        self._class_names.pop(version, None)
        self._class_names[version] = passes.spec.class_names
        if len(self._class_names) > _MAX_VERSION_COUNT:
            self._forget_unused_version()

    def _forget_unused_version(self) -> None:
        used_versions = set(self._sessions["model_version"][list(self._streams)].tolist())
        oldest_versions = itertools.islice(self._class_names, _MAX_VERSION_COUNT // 2)
        if unused_versions := [version for version in oldest_versions if version not in used_versions]:
            del self._class_names[unused_versions[0]]

    def _flush_sessions(self, session_ids: NDArray[np.intp]) -> None:
        """Take the frames that wait for later releases, which will not arrive, and settle the crossings in progress."""
        if len(session_ids := session_ids[self._sessions["has_waiting_frames"][session_ids]]):
            self._sessions["has_waiting_frames"][session_ids] = False
            tracked = self._head.flush_sessions(session_ids)
            self._add_last_frames(tracked, feed_kernel.FLUSHED)
            self._add_last_frames(build_ending_frames(tracked), feed_kernel.ENDING)

    def _add_last_frames(self, tracked: TrackedFrames, origin: int) -> None:
        frame_index = 0
        while frame_index < len(tracked.frames):
            frame_index = feed_kernel.add_frames(
                self._arrays, tracked, _NO_CLASS_INDEXES, origin, frame_index, len(tracked.frames), self._table.time_s
            )
            self._convert_rows()

    def _take_snapshot(self, session_ids: NDArray[np.intp]) -> list[LatestFrame]:
        totals = self._table.totals
        has_new_reply = self._sessions["has_new_reply"]
        session_ids = session_ids[has_new_reply[session_ids] & (totals["model_version"][session_ids] > 0)]
        has_new_reply[session_ids] = False
        names = "last_release_sequence", "last_timestamp_ms", "model_version", "last_sequence", "track_count"
        rows = zip(session_ids.tolist(), *(totals[name][session_ids].tolist() for name in names), strict=True)
        return [
            LatestFrame(
                self._streams[session_id].device_id,
                self._streams[session_id].incarnation,
                sequence,
                timestamp_ms,
                version,
                recent_replies.read_reply(self.replies, session_id, sequence),
                tracked_sequence,
                self._table.arrays.latest_tracks[session_id, :track_count].tobytes(),
                self._streams[session_id].camera.is_recorded,
            )
            for session_id, sequence, timestamp_ms, version, tracked_sequence, track_count in rows
        ]
