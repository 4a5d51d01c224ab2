"""The gap rule: a track that had no cells counts a crossing only if its velocity explains it."""

import math

import numpy as np

from dpsplit.counts.tracking.compilation import Record, compile_inline
from dpsplit.counts.tracking.lines import compute_distance, compute_speed
from dpsplit.counts.tracking.scene_states import CLEAR

# A track without cells can jump to another object or to decoys (journal/track-jumps.md). It has a gap once its score
# falls from `MIN_STEADY_SCORE` to below `_MAX_GAP_SCORE`. For `_MAX_GAP_MS`, its earlier velocity, multiplied by
# `_MAX_SPEED_RATIO`, must then reach a crossed line, to within `_GAP_MARGIN` of the box's size.
MIN_STEADY_SCORE, _MAX_GAP_SCORE, _MAX_GAP_MS, _MAX_SPEED_RATIO, _GAP_MARGIN = 0.8, 0.6, 3000, 2.0, 0.3
# The smoother spreads a jump over the adjacent velocities. So the earlier one is an average with this time constant,
# and the later one is read after this delay.
_VELOCITY_TIME_CONSTANT_MS, _JUMP_DELAY_MS = 500, 1000
# A new session may see only the last cells of an object, and so no velocity. Its first paths have a gap if their score
# is low after this time, without having been steady.
_MIN_INITIAL_GAP_MS = 700
_START_DELAY_MS = 300  # from an object's first cell to the start of its path

PATH_FIELDS = {
    "steady_x": np.float32,  # of its latest box with `MIN_STEADY_SCORE`, or of its first box if it has none
    "steady_y": np.float32,
    "steady_velocity": np.complex64,
    "steady_weight": np.float32,  # the decaying number of such boxes
    "min_score": np.float32,  # since that box
    "steady_timestamp_ms": np.int64,
    "jump_velocity": np.complex64,
    "jump_timestamp_ms": np.int64,
    "jump_bits": np.uint16,  # by line: its crossing in a gap waits for the later velocity
}


@compile_inline
def start_path(path: Record, x: float, y: float, timestamp_ms: int) -> None:
    path.jump_bits = path.steady_weight = path.steady_velocity = 0
    path.steady_x, path.steady_y, path.steady_timestamp_ms = x, y, timestamp_ms


@compile_inline
def observe_score(path: Record, score: float, timestamp_ms: int) -> None:
    path.min_score = 0 if path.absent_count else min(path.min_score, score)
    if not path.steady_weight and np.uint32(timestamp_ms - path.steady_timestamp_ms) < _MIN_INITIAL_GAP_MS:
        path.min_score = 1


@compile_inline
def discard_unexplained_crossings(path: Record, layout: Record, timestamp_ms: int) -> None:
    """Forget the crossings of a new `path` that its velocity cannot explain: its first cell may be a decoy."""
    age_s = (np.uint32(timestamp_ms - path.steady_timestamp_ms) + _START_DELAY_MS) / 1000
    for index in range(layout.line_count):
        line = layout.lines[index]
        distance = compute_distance(line, path.x, path.y)
        has_crossed = distance * compute_distance(line, path.steady_x, path.steady_y) < 0
        if has_crossed and _MAX_SPEED_RATIO * age_s * compute_speed(line, path.velocity) / distance < 1:
            path.distances[index] = distance


@compile_inline
def defer_jump(path: Record, layout: Record, line_index: int, size: float, frame: Record) -> bool:
    """Return whether a crossing must wait, because it is in a gap and the earlier velocity does not explain it."""
    line, gap_ms = layout.lines[line_index], np.uint32(frame.timestamp_ms - path.steady_timestamp_ms)
    has_reference = path.steady_weight > 0 or path.is_initial
    has_gap = has_reference and path.min_score < _MAX_GAP_SCORE and 0 < gap_ms < _MAX_GAP_MS
    if not has_gap or frame.state != CLEAR:  # Most tracks of a flagged scene have gaps.
        return False
    sign, gap_s = math.copysign(1, compute_distance(line, path.x, path.y)), gap_ms / 1000
    remaining_distance = -sign * compute_distance(line, path.steady_x, path.steady_y)
    max_travel = _MAX_SPEED_RATIO * gap_s * max(sign * compute_speed(line, path.steady_velocity), 0)
    if -_GAP_MARGIN * size <= remaining_distance <= max_travel + _GAP_MARGIN * size:
        return False
    path.jump_velocity = complex(path.x - path.steady_x, path.y - path.steady_y) / gap_s
    path.jump_bits, path.jump_timestamp_ms = path.jump_bits | 1 << line_index, frame.timestamp_ms
    return True


@compile_inline
def record_steady_box(path: Record, layout: Record, timestamp_ms: int) -> None:
    """Store the path's motion for a later gap, and restore the deferred crossings that its velocity now explains."""
    decay = max(1 - np.uint32(timestamp_ms - path.steady_timestamp_ms) / _VELOCITY_TIME_CONSTANT_MS, 0)
    path.steady_weight = 1 + decay * path.steady_weight
    path.steady_velocity += (path.velocity - path.steady_velocity) * (1 / path.steady_weight)
    path.steady_x, path.steady_y, path.steady_timestamp_ms, path.min_score = path.x, path.y, timestamp_ms, 1
    if path.jump_bits and np.uint32(timestamp_ms - path.jump_timestamp_ms) >= _JUMP_DELAY_MS:
        for index in range(layout.line_count):
            line = layout.lines[index]
            speed, jump_speed = compute_speed(line, path.velocity), compute_speed(line, path.jump_velocity)
            is_receding = speed * path.distances[index] > 0
            if path.jump_bits >> index & 1 and is_receding and 0 < jump_speed / speed < _MAX_SPEED_RATIO:
                path.distances[index] = -math.copysign(math.inf, speed)  # The next frame counts the crossing.
        path.jump_bits = 0
