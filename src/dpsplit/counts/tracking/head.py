"""The edge's head: a Bayesian filter that turns releases into a reply at once, and into smoothed tracks later."""

import functools
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from dpsplit.common.compilation import bind_arguments
from dpsplit.counts.tracking import cells, kernel, records
from dpsplit.counts.tracking.compilation import Array
from dpsplit.counts.tracking.records import TrackedFrames
from dpsplit.counts.tracking.scene_prior import REGION_COUNT
from dpsplit.counts.tracking.status import INITIAL_PROBABILITIES
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.head_settings import HeadSettings
from dpsplit.detector.replies import MAX_REPLY_SIZE_BYTES
from dpsplit.detector.spec import ModelSpec
from dpsplit.privacy.layout import ReleaseLayout

LAG_S = 0.55
# A slower camera's tracks wait for this many releases, but for no longer than a second.
_MIN_LAG_FRAME_COUNT = 8


class HeadOutput(NamedTuple):
    """Row i of `replies` starts with the `reply_sizes[i]` bytes of the reply to release i, and ends with zeros."""

    replies: NDArray[np.uint8]
    reply_sizes: NDArray[np.int64]
    tracked: TrackedFrames


class Head:
    """The state of sessions 0 to `session_count` - 1. It holds no setting, so it outlasts a change of the model."""

    def __init__(self, session_count: int) -> None:
        # With the frames outermost, no page holds the entries that a short lag leaves unused.
        histories = np.zeros(
            (records.MAX_HISTORY_LENGTH, session_count, records.MAX_TRACK_COUNT), records.HISTORY_DTYPE
        )
        self._history_bytes = histories.view(np.uint8)
        self._arrays = records.SessionArrays(
            np.zeros(session_count, records.SESSION_DTYPE),
            np.zeros((session_count, records.MAX_HISTORY_LENGTH), records.PENDING_DTYPE),
            np.zeros((session_count, records.MAX_TRACK_COUNT), records.TRACK_DTYPE),
            histories.transpose(1, 2, 0),
            np.zeros((session_count, records.MAX_CANDIDATE_COUNT), records.CANDIDATE_DTYPE),
            np.zeros((session_count, REGION_COUNT), records.REGION_DTYPE),
        )
        self._scratch = records.Scratch(
            np.zeros(cells.MAX_CELL_COUNT, cells.CELL_DTYPE),
            np.zeros(cells.MASK_SHAPE, np.int64),
            np.zeros(records.MAX_PAIR_COUNT, records.PAIR_DTYPE),
        )
        self._settings = _build_settings(HeadSettings(), None)  # of the latest batch

    def reset_session(
        self, session_id: int, *, fps: float, letterbox: Letterbox, first_track_id: int = 0, prior: Array = None
    ) -> None:
        """Discard the session's tracks, and the frames that wait for the smoother. `prior` is from `copy_prior`."""
        records.clear_row(self._arrays.sessions, session_id)
        records.clear_row(self._arrays.regions, session_id)
        if prior is not None:
            self._arrays.regions[session_id] = prior
        session = self._arrays.sessions[session_id]
        session["history_length"] = _compute_history_length(fps)
        session["picture"], session["fps"] = letterbox.picture_box, fps
        session["next_track_id"], session["mean_interval_s"] = first_track_id, 1 / fps
        session["status_probabilities"], session["object_count"] = INITIAL_PROBABILITIES, 1

    def copy_prior(self, session_id: int) -> Array:
        """Return what the session has learned about its scene."""
        return self._arrays.regions[session_id].copy()

    def allocate_session(self, session_id: int, *, fps: float) -> None:
        """Touch the pages of a session that `reset_session` has yet to start, so that their faults delay no release."""
        arrays = self._arrays
        for array in (arrays.sessions, arrays.pending, arrays.tracks, arrays.candidates, arrays.regions):
            records.clear_row(array, session_id)
        self._history_bytes[: _compute_history_length(fps), session_id] = 0

    def process_releases(
        self,
        session_ids: ArrayLike,
        sequences: ArrayLike,
        timestamps_ms: ArrayLike,
        costs: ArrayLike,
        payloads: NDArray[np.uint8],
        *,
        spec: ModelSpec,
    ) -> HeadOutput:
        """Process one release per row, in order. A row of `payloads` starts with the payload, which may be any bytes.

        A session's sequence numbers must rise. Each release leaves in `tracked` once, in this call or a later one.
        """
        session_ids, tables = self._check_session_ids(session_ids), build_spec_tables(spec)
        costs = np.array(costs, np.int64)
        levels = tables.levels[tables.levels["cost"].searchsorted(costs).clip(max=len(tables.levels) - 1)]
        sizes_bytes = levels["slot_count"] * spec.layout.index_dtype.itemsize
        if (levels["cost"] != costs).any() or (sizes_bytes > payloads.shape[1]).any():
            raise ValueError(
                f"costs must be levels whose payloads fit {payloads.shape[1]} bytes, got {np.unique(costs)}"
            )
        batch = kernel.ReleaseBatch(
            session_ids,
            np.array(sequences, np.uint64).view(np.int64),
            np.array(timestamps_ms, np.int64),
            costs,
            payloads[:, : sizes_bytes.max(initial=0)].copy(),
        )
        if any(len(column) != len(session_ids) for column in batch):
            raise ValueError(f"every argument must have one row per release, got {[len(column) for column in batch]}")
        self._settings = tables.settings
        output = allocate_batch_output(len(session_ids))
        kernel.process_batch(self._arrays, self._scratch, tables, batch, output, len(session_ids))
        return HeadOutput(output.replies, output.reply_sizes, trim_frames(output.tracked, output.counts))

    def bind_buffers(
        self, batch: kernel.ReleaseBatch, output: kernel.BatchOutput, *, spec: ModelSpec
    ) -> Callable[[int], None]:
        """Return a function that processes a number of rows of `batch`, like `process_releases` without its checks."""
        tables = build_spec_tables(spec)
        process_batch = bind_arguments(kernel.process_batch, self._arrays, self._scratch, tables, batch, output)

        def process_rows(release_count: int) -> None:
            self._settings = tables.settings
            process_batch(release_count)

        return process_rows

    def flush_sessions(self, session_ids: ArrayLike) -> TrackedFrames:
        """Return every frame of these sessions that waits for the smoother. A session may continue afterwards."""
        session_ids = self._check_session_ids(session_ids)
        sessions = self._arrays.sessions[session_ids]
        output, counts = _allocate_frames((sessions["frame_count"] - sessions["output_count"]).sum())
        kernel.flush_batch(self._arrays, session_ids, self._settings, output, counts)
        return trim_frames(output, counts)

    def _check_session_ids(self, session_ids: ArrayLike) -> NDArray[np.int64]:
        """Compiled code checks no bounds."""
        session_ids = np.array(session_ids, np.int64)
        if (session_ids < 0).any() or not self._arrays.sessions["history_length"][session_ids].all():
            raise ValueError(f"session_ids must be of sessions that reset_session has started, got {session_ids}")
        return session_ids


def _compute_history_length(fps: float) -> int:
    lag_frame_count = max(round(LAG_S * fps), min(_MIN_LAG_FRAME_COUNT, int(fps)))
    return min(max(lag_frame_count, 1), records.MAX_LAG_FRAME_COUNT) + 1


def compile_head(spec: ModelSpec) -> None:
    """Load the head's machine code, or compile it, which takes several seconds once per installation."""
    head = Head(1)
    head.process_releases([], [], [], [], np.zeros((0, 0), np.uint8), spec=spec)
    head.flush_sessions([])


def allocate_batch_output(release_count: int) -> kernel.BatchOutput:
    return kernel.BatchOutput(
        np.zeros((release_count, MAX_REPLY_SIZE_BYTES), np.uint8),
        np.zeros(release_count, np.int64),
        *_allocate_frames(kernel.MAX_OUTPUT_FRAME_COUNT * release_count),
    )


def trim_frames(tracked: TrackedFrames, counts: Array) -> TrackedFrames:
    return TrackedFrames(tracked.frames[: counts[0]], tracked.tracks[: counts[1]])


def build_spec_tables(spec: ModelSpec) -> kernel.SpecTables:
    return kernel.SpecTables(
        cells.build_grid_tables(spec.layout, spec.head),
        _build_levels(spec.layout),
        _build_settings(spec.head, spec.priority_class_index),
    )


def _allocate_frames(frame_count: int) -> tuple[TrackedFrames, Array]:
    tracks = np.empty(frame_count * records.MAX_TRACK_COUNT, records.TRACK_ROW_DTYPE)
    return TrackedFrames(np.empty(frame_count, records.FRAME_DTYPE), tracks), np.zeros(2, np.int64)


@functools.lru_cache(maxsize=16)
def _build_levels(layout: ReleaseLayout) -> Array:
    names = records.LEVEL_DTYPE.names or ()
    return np.array(
        [tuple(getattr(level, name) for name in names) for level in layout.levels.values()], records.LEVEL_DTYPE
    )


@functools.lru_cache(maxsize=16)
def _build_settings(settings: HeadSettings, priority_class_index: int | None) -> Array:
    values = msgspec.structs.asdict(settings)
    values["model_priors"] = np.divide(settings.model_priors, sum(settings.model_priors))
    values["priority_class_index"] = -2 if priority_class_index is None else priority_class_index  # -1 is no vote
    dtype = records.build_dtype(**{name: (np.float32, np.shape(value)) for name, value in values.items()})
    return np.array([tuple(values.values())], dtype)
