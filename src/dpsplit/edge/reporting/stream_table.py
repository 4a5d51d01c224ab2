"""The feed's record of a worker's sessions, and the totals from which it builds their summaries."""

import functools
from dataclasses import dataclass
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import Letterbox
from dpsplit.edge.compilation import compile_cached
from dpsplit.edge.reporting.exchange import TRACK_DTYPE, Occupancy, Releases, StreamSummary
from dpsplit.protocol.camera_layout import MAX_ZONE_COUNT
from dpsplit.protocol.feed_messages import LIVENESS_INTERVAL_S, StreamLiveness, ViewState
from dpsplit.protocol.messages import CameraDescription
from dpsplit.tracking.records import MAX_TRACK_COUNT, TrackedFrames
from dpsplit.tracking.scene_states import COVERED, MOVED, SCENE_STATES

_SUMMARY_INTERVAL_S = 1  # divides a minute
_TAKEOVER_DURATION_S = 5  # of observed frames; new tracks lose up to 4.7 s of crossings (docs/accuracy.md)
_MIN_SILENCE_TIMEOUT_S = 2.0
_SILENCE_TIMEOUT_FRAME_COUNT = 2.5
_TOTALS_DTYPE = np.dtype(
    [
        # Since the previous summary.
        ("start_time_s", np.float64),
        ("frame_count", np.int64),
        ("observed_seconds", np.int64),
        ("observed_frame_count", np.int64),
        # Of the newest tracked frame.
        ("last_sequence", np.int64),
        ("state", np.int64),
        ("track_count", np.int64),
        ("last_observed_time_s", np.float64),
        # Of the newest release.
        ("last_release_time_s", np.float64),
        ("last_release_sequence", np.int64),
        ("last_timestamp_ms", np.int64),
        ("model_version", np.int64),
        ("silence_timeout_s", np.float64),
    ]
)


@dataclass
class Stream:
    device_id: str
    incarnation: int
    camera: CameraDescription
    stream_id: int
    epoch: int = 0
    layout_id: int = 0
    observed_frame_count: int = 0
    reported_state: tuple[object, ...] = ()  # of the latest liveness
    last_gap_time_s: float = -np.inf  # of the latest frame in a gap of the video
    unreported_frame_count: int = 0
    unreported_duration_s: float = 0.0

    def get_identifiers(self) -> tuple[str, int, int, int, int]:
        """Return the first fields of a StreamItem."""
        return self.device_id, self.incarnation, self.epoch, self.stream_id, self.layout_id

    @functools.cached_property
    def letterbox(self) -> Letterbox:
        return Letterbox(self.camera.frame_width, self.camera.frame_height, self.camera.pixel_aspect_ratio)

    def take_liveness(
        self, summary: StreamSummary, release_time_s: float, idle_reason: str, is_closed: bool
    ) -> StreamLiveness | None:
        """Return the stream's state when it has changed, and at regular intervals."""
        frame_count = self.unreported_frame_count = self.unreported_frame_count + summary.frame_count
        duration_s = self.unreported_duration_s = self.unreported_duration_s + summary.duration_s
        state = summary.view_state, idle_reason, is_closed, summary.model_version
        if state == self.reported_state and duration_s < LIVENESS_INTERVAL_S - 0.5:
            return None
        self.reported_state, self.unreported_frame_count, self.unreported_duration_s = state, 0, 0.0
        return StreamLiveness(
            device_id=self.device_id,
            stream_id=self.stream_id,
            time_s=summary.time_s,
            last_release_time_s=release_time_s,
            releases_per_s=frame_count / duration_s if duration_s >= 1 else None,
            model_version=summary.model_version,
            view_state=summary.view_state if frame_count and not self.camera.is_recorded else None,
            idle_reason=idle_reason,
            is_closed=is_closed,
            aspect_ratio=self.camera.frame_width * self.camera.pixel_aspect_ratio / self.camera.frame_height,
            fps=self.camera.fps,
        )


@compile_cached
def _add_releases(totals: Any, releases: Releases, time_s: float) -> None:
    for index, session_id in enumerate(releases.session_ids):
        if releases.is_counted[index]:
            total = totals[session_id]
            total.last_release_time_s, total.last_release_sequence = time_s, releases.sequences[index]
            total.last_timestamp_ms, total.model_version = releases.timestamps_ms[index], releases.versions[index]


@compile_cached
def _mark_seconds(total: Any, time_s: float, minute: int) -> None:
    """Mark the seconds of `minute` from the previous observed frame, if that is recent, up to `time_s`."""
    if 0 <= time_s - total.last_observed_time_s <= total.silence_timeout_s:
        first_second = max(0, int(total.last_observed_time_s - 60 * minute))
        total.observed_seconds |= (2 << min(59, int(time_s - 60 * minute))) - (1 << first_second)


@compile_cached
def _end_minute(totals: Any, session_ids: NDArray[np.intp], time_s: float, minute: int) -> None:
    for session_id in session_ids:
        _mark_seconds(totals[session_id], time_s, minute)


@compile_cached
def _add_frames(
    totals: Any,
    latest_tracks: Any,
    tracked: TrackedFrames,
    is_owned: NDArray[np.bool_],
    is_observed: NDArray[np.bool_],
    time_s: float,
) -> None:
    for index in is_owned.nonzero()[0]:
        frame = tracked.frames[index]
        total = totals[frame.session_id]
        total.frame_count += 1
        total.last_sequence, total.state, total.track_count = frame.sequence, frame.state, 0
        for track in tracked.tracks[frame.track_start : frame.track_start + frame.track_count]:
            if track.is_confirmed:
                latest = latest_tracks[frame.session_id, total.track_count]
                latest.track_id, latest.box[4], latest.box[5] = track.track_id, track.score, track.class_index
                for axis in range(4):
                    latest.box[axis] = track.box[axis]
                total.track_count += 1
        if is_observed[index] and frame.state not in (COVERED, MOVED):
            _mark_seconds(total, time_s, int(time_s // 60))
            total.observed_seconds |= 1 << int(time_s % 60)
            total.observed_frame_count += 1
            total.last_observed_time_s = time_s
        else:
            total.last_observed_time_s = -np.inf


@compile_cached
def _add_occupants(occupancies: NDArray[np.int32], session_ids: NDArray[np.intp], occupants: Any) -> None:
    """A frame's occupants are adjacent."""
    counts, frame_index = np.zeros(occupancies.shape[2:], np.int32), -1
    for occupant in occupants:
        if occupant.frame_index != frame_index:
            counts[:], frame_index = 0, occupant.frame_index
        session_id, zone_index, class_index = session_ids[frame_index], occupant.zone_index, occupant.class_index
        counts[zone_index, class_index] += 1
        maximum = occupancies[1, session_id, zone_index, class_index]
        occupancies[0, session_id, zone_index, class_index] += 1
        occupancies[1, session_id, zone_index, class_index] = max(maximum, counts[zone_index, class_index])


class StreamTable:
    """Arrays are indexed by session identifier. `summaries` and `liveness` grow until the caller takes them."""

    def __init__(self, session_count: int) -> None:
        self.streams: dict[int, Stream] = {}
        self.summaries: list[StreamSummary] = []
        self.liveness: list[StreamLiveness] = []
        self.idle_reasons: dict[int, str] = {}
        self.totals = np.zeros(session_count, _TOTALS_DTYPE)
        self.latest_tracks = np.zeros((session_count, MAX_TRACK_COUNT), TRACK_DTYPE)
        self.time_s = 0.0
        self._occupancies = np.zeros((2, session_count, MAX_ZONE_COUNT, 1), np.int32)  # sums and maxima, by class

    @property
    def minute(self) -> int:
        return int(self.time_s // 60)

    def get_session_ids(self) -> NDArray[np.intp]:
        return np.fromiter(self.streams, np.intp, len(self.streams))

    def is_silent(self, session_ids: NDArray[np.intp]) -> NDArray[np.bool_]:
        silences_s = self.time_s - self.totals["last_release_time_s"][session_ids]
        return silences_s > self.totals["silence_timeout_s"][session_ids]

    def add_stream(self, session_id: int, stream: Stream) -> None:
        self.streams[session_id], self.totals[session_id] = stream, 0
        total = self.totals[session_id]
        total["start_time_s"], total["last_observed_time_s"] = self.time_s, -np.inf
        total["silence_timeout_s"] = max(_MIN_SILENCE_TIMEOUT_S, _SILENCE_TIMEOUT_FRAME_COUNT / stream.camera.fps)

    def remove_streams(self, session_ids: list[int]) -> None:
        self.summarize_streams(np.array(session_ids, np.intp), is_closed=True)
        for session_id in session_ids:
            del self.streams[session_id]

    def advance_time(self, time_s: float) -> None:
        """Summarise every stream at the end of each interval, so that no summary spans two minutes."""
        if time_s // _SUMMARY_INTERVAL_S != self.time_s // _SUMMARY_INTERVAL_S:
            session_ids = self.get_session_ids()
            if time_s // 60 > self.minute:
                _end_minute(self.totals, session_ids, float(time_s), self.minute)
            self.summarize_streams(session_ids)
        self.time_s = float(time_s)

    def add_releases(self, releases: Releases) -> None:
        _add_releases(self.totals, releases, self.time_s)

    def add_frames(self, tracked: TrackedFrames, is_owned: NDArray[np.bool_], is_observed: NDArray[np.bool_]) -> None:
        """A summary has one scene state, so a change of state ends it early."""
        session_ids = tracked.frames["session_id"]
        if (has_changed := is_owned & (tracked.frames["state"] != self.totals["state"][session_ids])).any():
            self.summarize_streams(np.unique(session_ids[has_changed]))
        _add_frames(self.totals, self.latest_tracks, tracked, is_owned, is_observed, self.time_s)

    def mark_gaps(self, session_ids: NDArray[np.integer]) -> None:
        for session_id in self.streams.keys() & set(session_ids.tolist()):
            self.streams[session_id].last_gap_time_s = self.time_s

    def reserve_classes(self, class_count: int) -> None:
        if class_count > self._occupancies.shape[3]:
            session_ids = self.get_session_ids()
            self.summarize_streams(session_ids[self.totals["frame_count"][session_ids] > 0])
            self._occupancies = np.zeros((*self._occupancies.shape[:3], class_count), np.int32)

    def add_occupants(self, session_ids: NDArray[np.integer], occupants: NDArray[np.void]) -> None:
        """`session_ids` has the session of each frame that `occupants` refers to."""
        _add_occupants(self._occupancies, session_ids.astype(np.intp), occupants)

    def summarize_streams(self, session_ids: NDArray[np.intp], *, is_closed: bool = False) -> None:
        if not len(session_ids):
            return
        sums, maxima = self._occupancies.take(session_ids, 1)
        occupancies: list[list[Occupancy]] = [[] for _ in range(len(session_ids))]
        keys = sums.nonzero()
        for index, *values in np.stack([*keys, sums[keys], maxima[keys]], 1).tolist():
            occupancies[index].append(Occupancy(*values))
        time_s, minute = self.time_s, self.minute
        for session_id, totals, occupancy in zip(
            session_ids.tolist(), self.totals.take(session_ids).tolist(), occupancies, strict=True
        ):
            start_s, frame_count, seconds, observed_count, _, state, _, _, release_time_s, *_, version, _ = totals
            stream = self.streams[session_id]
            summary = StreamSummary(
                *stream.get_identifiers(),
                time_s=time_s,
                duration_s=max(0.0, time_s - start_s),
                frame_count=frame_count,
                model_version=version,
                minute=minute,
                observed_seconds=seconds,
                observed_frame_count=observed_count,
                occupancies=occupancy,
                view_state=cast(ViewState, SCENE_STATES[state]),
                is_takeover=stream.epoch > 1 and stream.observed_frame_count < _TAKEOVER_DURATION_S * stream.camera.fps,
                follows_gap=abs(time_s - stream.last_gap_time_s) < _TAKEOVER_DURATION_S + _SUMMARY_INTERVAL_S,
            )
            if not stream.camera.is_recorded:  # a recording does not say when it was made
                self.summaries.append(summary)
            if liveness := stream.take_liveness(
                summary, release_time_s, self.idle_reasons.get(session_id, ""), is_closed
            ):
                self.liveness.append(liveness)
            stream.observed_frame_count += observed_count
        self._occupancies[:, session_ids], self.totals["start_time_s"][session_ids] = 0, time_s
        for name in ("frame_count", "observed_seconds", "observed_frame_count"):
            self.totals[name][session_ids] = 0
