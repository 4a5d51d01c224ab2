"""The head's state, scratch space and output, as rows of structured arrays."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from dpsplit.counts.tracking.cells import VECTOR_DTYPE
from dpsplit.counts.tracking.compilation import Array
from dpsplit.counts.tracking.motion import GAUSSIAN_DTYPE, MODEL_COUNT
from dpsplit.privacy.layout import SLOW_STATUS

MAX_TRACK_COUNT = 40  # per session, and at most the bits of `slot_bits`
MAX_CANDIDATE_COUNT = 128
MAX_PAIR_COUNT = 1024
MAX_LAG_FRAME_COUNT = 16
MAX_HISTORY_LENGTH = MAX_LAG_FRAME_COUNT + 1
CLASS_SLOT_COUNT = 3
NO_TRACK_ID = -1
MIN_COUNTED_SCORE = 0.25  # only a confirmed track reaches it


def build_dtype(**fields: object) -> np.dtype[np.void]:
    return np.dtype(list(fields.items()), align=True)


def clear_row(array: Array, index: int) -> None:
    """Set `array[index]` to zero. NumPy's own assignment goes through each field of each record."""
    array[index : index + 1].view(np.uint8).fill(0)


SESSION_DTYPE = build_dtype(
    frame_count=np.int64,  # a frame's number is the count before it
    output_count=np.int64,
    history_length=np.int64,  # the lag in frames, plus one
    next_track_id=np.int64,
    slot_bits=np.int64,  # the slots that hold a track
    candidate_count=np.int64,
    picture=VECTOR_DTYPE,  # x0, y0, x1, y1
    status_probabilities=(np.float32, SLOW_STATUS),  # of the statuses below that one
    object_count=np.float32,  # by the status cells, in which a still object has STILL_WEIGHT
    still_count=np.float32,  # by the tracks
    activity=np.float32,  # the highest score of a moving track
    age_s=np.float32,  # since the start, or since a gap or a cover ended every track
    excess_count=np.float32,  # see status.update_track_counts
    covered_share=np.float32,
    moved_share=np.float32,
    slow_share=np.float32,  # see status.update_slow_share
    score_deficit=np.float32,  # see status.observe_track
    travel=np.float32,  # this and the next two: see status.observe_frame
    overlapping_travel=np.float32,
    weak_still_count=np.float32,
    mean_load=np.float32,
    low_level_share=np.float32,  # see status._compute_low_level_probability
    mean_interval_s=np.float32,
    fps=np.float32,  # as the camera declared it
    threshold_factor=np.float32,  # of the current frame
    state=np.uint8,
    anchor_count=np.int32,  # of the grid that the candidates index
)
# The frames that wait for the smoother. `transitions` has one row of probabilities per visibility.
PENDING_DTYPE = build_dtype(
    sequence=np.int64,
    timestamp_ms=np.int64,
    cost=np.int64,
    state=np.uint8,
    interval_s=np.float32,  # since the previous frame
    transitions=(np.float32, (4, 4)),
)
TRACK_DTYPE = build_dtype(
    models=(GAUSSIAN_DTYPE.base, (MODEL_COUNT, *GAUSSIAN_DTYPE.shape)),
    combined=GAUSSIAN_DTYPE,
    drift=VECTOR_DTYPE,
    noise=VECTOR_DTYPE,
    visibility=VECTOR_DTYPE,  # the probabilities of absent, hidden, weak and strong
    size=VECTOR_DTYPE,
    model_weights=(np.float32, MODEL_COUNT),
    class_votes=(np.float32, CLASS_SLOT_COUNT),  # in descending order
    class_indexes=(np.int16, CLASS_SLOT_COUNT),
    is_confirmed=np.bool_,
    log_odds=np.float32,  # against decoys alone
    hit_count=np.float32,  # both decay; their ratio estimates the emission probability, and so the detector's score
    trial_count=np.float32,
    peak_score=np.float32,
    survival=np.float32,
    stillness=np.float32,  # an estimate of the device's
    mobility=np.float32,  # the factor of its process noise
    ambiguity=np.float32,  # see status.compute_ambiguity
    send_probability=np.float32,
    parent_age_s=np.float32,  # the time from its first cell to its first frame
    miss_weight=np.float32,
    pair_start=np.int32,
    pair_end=np.int32,
    first_frame=np.int64,
    last_frame=np.int64,  # a track that has ended keeps its slot until this frame is output
    first_sequence=np.int64,
    track_id=np.int64,
)
# One frame of a track. `gains` and `survival` belong to the step to the next frame.
HISTORY_DTYPE = build_dtype(
    mean=VECTOR_DTYPE,
    velocity=VECTOR_DTYPE,
    visibility=VECTOR_DTYPE,
    gains=(np.float32, (4, 4)),
    survival=np.float32,
    relative_variance=np.float32,
    padding=(np.float32, 2),  # to two cache lines
)
# A recent cell that no track explains. `weight` is the probability that it is an object that has had no cell since.
CANDIDATE_DTYPE = build_dtype(mean=VECTOR_DTYPE, weight=np.float32, age_s=np.float32, anchor_index=np.int32)
REGION_DTYPE = build_dtype(mean=VECTOR_DTYPE, variance=VECTOR_DTYPE, weight=np.float32, trust=np.float32)
# A cell in a track's gate. `message` is the track's part of the cell's density.
PAIR_DTYPE = build_dtype(
    model_likelihoods=(np.float32, MODEL_COUNT),
    likelihood=np.float32,
    message=np.float32,
    weight=np.float32,
    cell_index=np.int32,
)
LEVEL_DTYPE = build_dtype(
    cost=np.int64, slot_count=np.int64, max_cell_count=np.int64, dropout_probability=float, decoy_probability=float
)
FRAME_DTYPE = build_dtype(
    session_id=np.int64,
    sequence=np.int64,
    timestamp_ms=np.int64,
    cost=np.int64,
    state=np.uint8,  # an index into SCENE_STATES
    track_start=np.int64,
    track_count=np.int64,
)
TRACK_ROW_DTYPE = build_dtype(
    frame_index=np.int64,
    track_id=np.int64,
    first_sequence=np.int64,
    box=VECTOR_DTYPE,  # x0, y0, x1, y1, clipped to the picture
    velocity=(np.float32, 2),  # in pixels per second
    score=np.float32,
    class_index=np.uint8,
    slot=np.uint8,
    is_ambiguous=np.bool_,  # its motion may be from one still object to the next
    is_confirmed=np.bool_,
)


class SessionArrays(NamedTuple):
    """The state of all sessions, or of one: `sessions` then has one row, and the other arrays lack their first axis."""

    sessions: Array
    pending: Array
    tracks: Array
    histories: Array  # by session, slot and frame number modulo `history_length`
    candidates: Array
    regions: Array


class Scratch(NamedTuple):
    cells: Array
    masks: Array
    pairs: Array


class TrackedFrames(NamedTuple):
    """Arrays of FRAME_DTYPE and TRACK_ROW_DTYPE. A session's frames are in order, and a frame's tracks are adjacent."""

    frames: Array
    tracks: Array

    @classmethod
    def join(cls, parts: Sequence["TrackedFrames"]) -> "TrackedFrames":
        frames, tracks = map(np.concatenate, zip(*parts, strict=True))
        frames["track_start"] = frames["track_count"].cumsum() - frames["track_count"]
        tracks["frame_index"] = np.arange(len(frames)).repeat(frames["track_count"])
        return cls(frames, tracks)
