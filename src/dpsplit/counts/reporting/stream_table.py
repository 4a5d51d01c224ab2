"""A worker's streams, and the conversion of their rows into the messages for the control process."""

import functools
import itertools
import operator
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.compilation import bind_arguments
from dpsplit.counts.reporting import stream_totals
from dpsplit.counts.reporting.exchange import (
    OCCUPANCY_DTYPE,
    STREAM_SUMMARY_DTYPE,
    TRACK_DTYPE,
    Crossing,
    ObjectEvent,
    Summaries,
)
from dpsplit.counts.reporting.session_outcomes import SessionOutcomes
from dpsplit.counts.reporting.stream_totals import SUMMARY_INTERVAL_S, TAKEOVER_DURATION_S, StreamArrays
from dpsplit.counts.tracking.compilation import Array
from dpsplit.counts.tracking.records import MAX_TRACK_COUNT
from dpsplit.counts.tracking.scene_states import SCENE_STATES
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.spec import ModelSpec
from dpsplit.protocol.camera_layout import MAX_ZONE_COUNT
from dpsplit.protocol.feed_messages import NetworkName, StreamLiveness, ViewState
from dpsplit.protocol.messages import CameraDescription
from dpsplit.protocol.timeliness import Timeliness

_Item = TypeVar("_Item")

_MIN_SILENCE_TIMEOUT_S = 2.0
_SILENCE_TIMEOUT_FRAME_COUNT = 2.5
_ROW_COUNT = 2**14  # of each kind; when one kind is full, all rows are converted early
_IDENTIFIER_NAMES = ("device_id", "incarnation", "epoch", "stream_id", "layout_id")  # the first fields of a StreamItem
_COPIED_SUMMARY_NAMES = set(STREAM_SUMMARY_DTYPE.names or ()) & set(stream_totals.SUMMARY_DTYPE.names or ())
_LIVENESS_NAMES = (  # the first parameters of `_build_liveness`
    "session_id",
    "time_s",
    "last_release_time_s",
    "model_version",
    "state",
    "is_closed",
    "unreported_frame_count",
    "unreported_duration_s",
)
_VIEW_STATES = cast(tuple[ViewState, ...], SCENE_STATES)


@functools.lru_cache(maxsize=256)
def _get_letterbox(frame_width: int, frame_height: int, pixel_aspect_ratio: float) -> Letterbox:
    return Letterbox(frame_width, frame_height, pixel_aspect_ratio)


@dataclass(slots=True)
class Stream:
    device_id: str
    incarnation: int
    camera: CameraDescription
    stream_id: int
    epoch: int = 0
    layout_id: int = 0
    has_liveness: bool = False
    spec: ModelSpec | None = None  # of its newest release
    prior: Array = None  # of the scene, for its first tracks

    @property
    def letterbox(self) -> Letterbox:
        return _get_letterbox(self.camera.frame_width, self.camera.frame_height, self.camera.pixel_aspect_ratio)


def _list_columns(rows: NDArray[np.void], names: Iterable[str]) -> Iterator[list[Any]]:
    return (rows[name].tolist() for name in names)


def _list_identifiers(streams: list[Stream]) -> Iterator[Iterator[Any]]:
    return (map(operator.attrgetter(name), streams) for name in _IDENTIFIER_NAMES)


def _mark_live_streams(streams: list[Stream]) -> list[bool]:
    """A recording does not say when it was made, so nothing of it is counted."""
    return [not stream.camera.is_recorded for stream in streams]


class StreamTable:
    """`crossings`, `events`, `summaries` and `liveness` grow at each `convert_rows`, until the caller takes them.

    A row names only its session, so call `convert_rows` before changing a Stream.
    """

    def __init__(self, session_count: int) -> None:
        self.streams: dict[int, Stream] = {}
        self.crossings: list[Crossing] = []
        self.events: list[ObjectEvent] = []
        self.summaries = Summaries()
        self.liveness: list[StreamLiveness] = []
        self.time_s = 0.0
        self.totals = np.zeros(session_count, stream_totals.TOTALS_DTYPE)
        self.outcomes = SessionOutcomes(session_count)
        self._idle_reasons: dict[int, str] = {}
        self._summarized_ids = np.zeros(session_count, np.intp)
        self._set_arrays(
            StreamArrays(
                totals=self.totals,
                latest_tracks=np.zeros((session_count, MAX_TRACK_COUNT), TRACK_DTYPE),
                zone_totals=np.zeros((session_count, MAX_ZONE_COUNT, 1), stream_totals.ZONE_TOTALS_DTYPE),
                summaries=np.zeros(_ROW_COUNT, stream_totals.SUMMARY_DTYPE),
                occupancies=np.zeros(_ROW_COUNT, OCCUPANCY_DTYPE),
                crossings=np.zeros(_ROW_COUNT, stream_totals.CROSSING_DTYPE),
                events=np.zeros(_ROW_COUNT, stream_totals.EVENT_DTYPE),
                row_counts=np.zeros(1, stream_totals.ROW_COUNTS_DTYPE),
            )
        )

    def get_session_ids(self) -> NDArray[np.intp]:
        return np.fromiter(self.streams, np.intp, len(self.streams))

    def is_silent(self, session_ids: NDArray[np.intp]) -> NDArray[np.bool_]:
        silences_s = self.time_s - self.totals["last_release_time_s"][session_ids]
        return silences_s > self.totals["silence_timeout_s"][session_ids]

    def add_stream(self, session_id: int, stream: Stream) -> None:
        self.streams[session_id] = stream
        self.outcomes.start_stream(session_id, stream.camera)
        self.totals[session_id] = 0
        total = self.totals[session_id]
        total["start_time_s"] = self.time_s
        total["last_observed_time_s"] = total["last_gap_time_s"] = -np.inf
        total["silence_timeout_s"] = max(_MIN_SILENCE_TIMEOUT_S, _SILENCE_TIMEOUT_FRAME_COUNT / stream.camera.fps)
        total["takeover_frame_count"] = TAKEOVER_DURATION_S * stream.camera.fps if stream.epoch > 1 else 0
        total["is_liveness_due"] = True

    def remove_streams(self, session_ids: list[int]) -> None:
        self.summarize_streams(session_ids, is_closed=True)
        self.convert_rows()
        for session_id in session_ids:
            del self.streams[session_id]

    def set_idle_reasons(self, idle_reasons: dict[int, str]) -> None:
        """`idle_reasons` are by session."""
        if idle_reasons != self._idle_reasons:
            self.convert_rows()
            changed_ids = [session_id for session_id, _ in idle_reasons.items() ^ self._idle_reasons.items()]
            self.totals["is_liveness_due"][changed_ids] = True
            self._idle_reasons = idle_reasons

    def advance_time(self, time_s: float) -> None:
        """Summarise every stream at the end of each interval, so that no summary spans two minutes."""
        if time_s // SUMMARY_INTERVAL_S != self.time_s // SUMMARY_INTERVAL_S:
            session_ids = self.get_session_ids()
            if time_s // 60 > self.time_s // 60:
                stream_totals.end_minute(self.totals, session_ids, float(time_s), int(self.time_s // 60))
            self.summarize_streams(session_ids)
        self.time_s = float(time_s)

    def reserve_classes(self, class_count: int) -> bool:
        """Return whether `arrays` has been replaced."""
        zone_totals = self.arrays.zone_totals
        if class_count <= zone_totals.shape[2]:
            return False
        session_ids = self.get_session_ids()
        self.summarize_streams(session_ids[self.totals["frame_count"][session_ids] > 0])
        zone_totals = np.zeros((*zone_totals.shape[:2], class_count), zone_totals.dtype)
        self._set_arrays(self.arrays._replace(zone_totals=zone_totals))
        return True

    def summarize_streams(self, session_ids: list[int] | NDArray[np.intp], *, is_closed: bool = False) -> None:
        while len(session_ids):
            self._summarized_ids[: len(session_ids)] = session_ids
            session_ids = session_ids[self._summarize_streams(len(session_ids), self.time_s, is_closed) :]
            if len(session_ids):
                self.convert_rows()

    def convert_rows(self) -> None:
        arrays = self.arrays
        summary_count, occupancy_count, crossing_count, event_count = arrays.row_counts.item()
        if summary_count:
            self._convert_summaries(arrays.summaries[:summary_count], arrays.occupancies[:occupancy_count])
        if crossing_count:
            self.crossings += self._convert_items(Crossing, arrays.crossings[:crossing_count])
        if event_count:
            self.events += self._convert_items(ObjectEvent, arrays.events[:event_count])
        arrays.row_counts[0] = 0

    def _set_arrays(self, arrays: StreamArrays) -> None:
        self.arrays = arrays
        self._summarize_streams = bind_arguments(stream_totals.summarize_streams, arrays, self._summarized_ids)

    def _convert_items(self, item_type: Callable[..., _Item], rows: NDArray[np.void]) -> list[_Item]:
        """Each gap changes the identifier, since the feed takes a stream's range of sequences for a contiguous one."""
        session_ids, gap_counts, *columns = _list_columns(rows, rows.dtype.names or ())
        streams = [self.streams[session_id] for session_id in session_ids]
        *identifiers, stream_ids, layout_ids = _list_identifiers(streams)
        items = map(item_type, *identifiers, map(operator.xor, stream_ids, gap_counts), layout_ids, *columns)
        return list(itertools.compress(items, _mark_live_streams(streams)))

    def _convert_summaries(self, rows: NDArray[np.void], occupancy_rows: NDArray[np.void]) -> None:
        streams = [self.streams[session_id] for session_id in rows["session_id"].tolist()]
        device_ids, *identifiers = _list_identifiers(streams)
        summary_rows = np.zeros(len(rows), STREAM_SUMMARY_DTYPE)
        for name, values in zip(STREAM_SUMMARY_DTYPE.names or (), identifiers, strict=False):
            summary_rows[name] = np.fromiter(values, np.int64, len(rows))
        for name in _COPIED_SUMMARY_NAMES:
            summary_rows[name] = rows[name]
        summary_rows["occupancy_count"] = np.diff(rows["occupancy_end"], prepend=0)
        is_live = np.array(_mark_live_streams(streams))
        self.summaries.extend(
            Summaries(
                list(itertools.compress(device_ids, is_live.tolist())),
                bytearray(summary_rows.compress(is_live).data),
                bytearray(occupancy_rows.compress(is_live.repeat(summary_rows["occupancy_count"])).data),
            )
        )
        indexes = rows["has_liveness"].nonzero()[0]
        session_ids = rows["session_id"][indexes]
        self.liveness += map(
            self._build_liveness,
            *(rows[name][indexes].tolist() for name in _LIVENESS_NAMES),
            self.outcomes.list_timeliness(session_ids),
            self.outcomes.list_networks(session_ids),
        )

    def _build_liveness(
        self,
        session_id: int,
        time_s: float,
        last_release_time_s: float,
        model_version: int,
        state: int,
        is_closed: bool,
        frame_count: int,
        duration_s: float,
        timeliness: Timeliness | None,
        network: NetworkName | None,
    ) -> StreamLiveness:
        stream = self.streams[session_id]
        stream.has_liveness = True
        return StreamLiveness(
            device_id=stream.device_id,
            stream_id=stream.stream_id,
            time_s=time_s,
            last_release_time_s=last_release_time_s,
            releases_per_s=frame_count / duration_s if duration_s >= 1 else None,
            model_version=model_version,
            view_state=_VIEW_STATES[state] if frame_count and not stream.camera.is_recorded else None,
            idle_reason=self._idle_reasons.get(session_id, ""),
            is_closed=is_closed,
            aspect_ratio=stream.camera.frame_width * stream.camera.pixel_aspect_ratio / stream.camera.frame_height,
            fps=stream.camera.fps,
            timeliness=timeliness,
            network=network,
        )
