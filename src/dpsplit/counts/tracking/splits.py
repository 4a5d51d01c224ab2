"""The split rule: a person's track that loses its cells to a new track beside it shares its crossings with that one.

journal/bugs/bug-224-pause-on-a-line.md has the measurements.
"""

import math

import numpy as np

from dpsplit.counts.tracking import gaps
from dpsplit.counts.tracking.bits import iterate_bits
from dpsplit.counts.tracking.compilation import Array, Record, compile_inline
from dpsplit.counts.tracking.lines import compute_speed
from dpsplit.counts.tracking.motion import MIN_UPRIGHT_ASPECT
from dpsplit.counts.tracking.scene_states import CLEAR

NO_SUCCESSOR = -1
# A successor's first counted box is within these times of its predecessor's last steady box. The distance from that
# box to the successor's first or current one, in extents, is at most `_MAX_DISTANCE`, plus `_MAX_SPEED` per second.
_MAX_OVERLAP_MS, _MAX_DELAY_MS, _MAX_DISTANCE, _MAX_SPEED = 1000, 2000, 1.0, 0.6
_MIN_AGE_DIFFERENCE_MS = 1000
_MIN_RECEDING_SPEED = 0.3  # in extents per second; a slower successor beyond a line may be another object
# Only a stop or a start splits a track. If both paths have this speed, in extents per second, they are two people.
_MIN_WALKING_SPEED = 0.35

PATH_FIELDS = {
    "counted_x": np.float32,  # of its first counted box
    "counted_y": np.float32,
    "counted_timestamp_ms": np.int64,
    "crossing_timestamp_ms": np.int64,
    "crossed_bits": np.uint16,  # by line: it has crossed
    "recent_bits": np.uint16,  # by line: it crossed at about `crossing_timestamp_ms`
}


@compile_inline
def _subtract_timestamps(later_ms: int, earlier_ms: int) -> int:
    """Timestamps wrap at 2^32."""
    return int(np.int32(later_ms - earlier_ms))


@compile_inline
def start_counting(path: Record, timestamp_ms: int) -> None:
    path.counted_x, path.counted_y, path.counted_timestamp_ms = path.x, path.y, timestamp_ms
    path.crossed_bits = path.recent_bits = 0


@compile_inline
def record_crossing(path: Record, line_index: int, timestamp_ms: int) -> None:
    path.recent_bits *= np.uint32(timestamp_ms - path.crossing_timestamp_ms) < _MAX_DELAY_MS
    path.recent_bits |= 1 << line_index
    path.crossed_bits |= 1 << line_index
    path.crossing_timestamp_ms = timestamp_ms


@compile_inline
def find_successor(path: Record, layout: Record, paths: Array, frame: Record) -> int:
    """Return the slot of the nearest path that started where and when `path` stopped being steady."""
    best_slot, best_distance = NO_SUCCESSOR, 1.0
    is_fading = (
        path.is_counted and path.steady_weight > 0 and (path.absent_count > 0 or path.min_score < gaps.MIN_STEADY_SCORE)
    )
    is_applicable = frame.state == CLEAR and not path.exit_velocity  # Most tracks of a flagged scene fade at times.
    is_applicable &= path.height > MIN_UPRIGHT_ASPECT * path.width  # A vehicle neither stops nor starts abruptly.
    for slot in iterate_bits(layout.slot_bits if is_fading and is_applicable else 0):
        other = paths[slot]
        delay_ms = _subtract_timestamps(other.counted_timestamp_ms, path.steady_timestamp_ms)
        age_difference_ms = _subtract_timestamps(other.counted_timestamp_ms, path.counted_timestamp_ms)
        is_present = other.is_counted and not other.absent_count and other.class_index == path.class_index
        speed = min(abs(path.steady_velocity), abs(other.velocity))
        is_candidate = is_present and speed < _MIN_WALKING_SPEED * math.sqrt(path.width * path.height)
        if is_candidate and age_difference_ms > _MIN_AGE_DIFFERENCE_MS and -_MAX_OVERLAP_MS < delay_ms < _MAX_DELAY_MS:
            distance = math.hypot(other.counted_x - path.steady_x, other.counted_y - path.steady_y)
            distance = min(distance, math.hypot(other.x - path.steady_x, other.y - path.steady_y))
            distance /= math.sqrt(path.width * path.height) * (_MAX_DISTANCE + _MAX_SPEED * abs(delay_ms) / 1000)
            if distance < best_distance:
                best_slot, best_distance = slot, distance
    return best_slot


@compile_inline
def transfer_sides(path: Record, successor: Record, layout: Record) -> None:
    """Make `successor` count the crossings that are between both paths, and skip those that `path` overshot."""
    is_recent = _subtract_timestamps(successor.counted_timestamp_ms, path.crossing_timestamp_ms) < _MAX_DELAY_MS
    for index in range(layout.line_count):
        if path.distances[index] * successor.distances[index] < 0 and not successor.crossed_bits >> index & 1:
            line = layout.lines[index]
            speed = compute_speed(line, successor.velocity) * math.copysign(1, successor.distances[index])
            if is_recent and path.recent_bits >> index & 1:
                successor.proxied_bits |= 1 << index
            elif speed > _MIN_RECEDING_SPEED * math.sqrt(successor.width * successor.height):
                offset = line[2] * (successor.counted_x - line[0]) + line[3] * (successor.counted_y - line[1])
                successor.distances[index] = path.distances[index]
                successor.passed_bits = successor.passed_bits & ~(1 << index) | (0 <= offset <= line[4]) << index
                successor.proxied_bits |= path.proxied_bits & 1 << index
