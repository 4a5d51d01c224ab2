"""Joins broken tracks into objects, and finds each object's appearance, visits to zones and movements between lines.

A track becomes a candidate with its first counted box. While it is young and the scene is clear, it can continue an
object whose track has vanished nearby, and then inherits that object's state. Otherwise it is a new object, which is
reported once it has lasted and moved. journal/objects-from-tracks.md has the measurements.
"""

import math

import numpy as np

from dpsplit.counts.tracking.bits import iterate_bits
from dpsplit.counts.tracking.compilation import Array, Record, compile_inline
from dpsplit.counts.tracking.lines import compute_distance
from dpsplit.counts.tracking.records import MAX_TRACK_COUNT, build_dtype
from dpsplit.counts.tracking.scene_states import CLEAR
from dpsplit.protocol.camera_layout import MAX_LINE_COUNT
from dpsplit.protocol.count_messages import MOVEMENT_EVENT, TRACK_EVENT, VISIT_EVENT

# A candidate is an object after this time with counted boxes, and this distance in its extents.
_MIN_DURATION_MS = 500
_MIN_TRAVEL = 0.5
# A candidate can continue another object until this age, and up to this time after that object's last counted box.
_MAX_CANDIDATE_AGE_MS = 1500
_MAX_GAP_MS = 3000
# Its distance from the predicted position, in extents, is at most this constant plus this rate per second of the gap.
_MAX_DISTANCE = 1.0
_MAX_DISTANCE_RATE = 0.5
_MAX_HEIGHT_RATIO = 1.6
_MAX_VELOCITY_DIFFERENCE = 2.5  # in extents per second
_VELOCITY_TIME_CONSTANT_MS = 500
_VISIT_END_DELAY_MS = 1000  # outside a zone, so that a box that jitters on its border has one visit
_TAKEOVER_DURATION_MS = 700  # in which the previous session has presumably reported each object that appears
_RETENTION_MS = 6000  # of an object without a track; a hidden person still crosses lines for 5 s
_MAX_OBJECT_COUNT = 48
MAX_FRAME_EVENT_COUNT = 4096  # 40 objects that each cross 14 lines within one frame have fewer
_NO_OBJECT = -1

# Timestamps wrap at 2^32.
OBJECT_DTYPE = build_dtype(
    track_id=np.int64,
    position=np.complex64,  # this and the next three: of its latest counted box
    extent=np.float32,
    height=np.float32,
    counted_timestamp_ms=np.uint32,
    tracked_timestamp_ms=np.uint32,  # of its latest box of any score
    velocity=np.complex64,  # a moving average
    start_position=np.complex64,
    start_timestamp_ms=np.uint32,
    zone_timestamp_ms=np.uint32,  # of the last change of `zone_bits`
    class_index=np.uint8,
    zone_bits=np.uint8,  # the zones that contain it
    visited_bits=np.uint8,  # the zones whose visits have not ended
    unreported_bits=np.uint8,  # the zones whose visits have begun and are not reported
    is_reported=np.bool_,
    is_candidate=np.bool_,
    crossed_bits=np.uint16,  # by line
    origin_bits=(np.uint16, MAX_LINE_COUNT),  # by line: the lines that it has crossed since it last crossed that one
    padding=(np.uint8, 32),  # to two cache lines
)
SCENE_DTYPE = build_dtype(
    object_bits=np.int64,  # the indexes that hold an object
    start_timestamp_ms=np.uint32,
    has_started=np.bool_,
    is_takeover=np.bool_,  # another session has counted the camera until `start_timestamp_ms`
    has_new_zones=np.bool_,  # since the previous frame
    object_indexes=(np.uint8, MAX_TRACK_COUNT),  # by the slot of a track
    padding=(np.uint8, 9),  # to one cache line
)
# `shape_index` is a visit's zone, or a movement's first line.
EVENT_DTYPE = build_dtype(
    **dict.fromkeys(("frame_index", "kind", "track_id", "class_index", "shape_index", "second_line_index"), np.int64)
)


def allocate_objects(session_count: int) -> tuple[Array, Array]:
    """Return the scenes by session, and the objects by session and index."""
    return (np.zeros(session_count, SCENE_DTYPE), np.zeros((session_count, _MAX_OBJECT_COUNT), OBJECT_DTYPE))


def reindex_lines(objects: Array, old_indexes: Array) -> None:
    """Move the state for each line from its index in `old_indexes`, which is -1 for a new line."""
    (new_indexes,) = (old_indexes >= 0).nonzero()
    for name in ("crossed_bits", "origin_bits"):
        objects[name] = (objects[name][..., None] >> old_indexes[new_indexes] & 1) @ (1 << new_indexes)
    origin_bits = objects["origin_bits"][:, old_indexes[new_indexes]]
    objects["origin_bits"] = objects["crossed_bits"][:, None]
    objects["origin_bits"][:, new_indexes] = origin_bits


@compile_inline
def _get_age_ms(now_ms: int, timestamp_ms: int) -> int:
    return np.int64(np.uint32(now_ms - timestamp_ms))  # type: ignore[return-value]


@compile_inline
def _add_event(events: Array, count: int, kind: int, item: Record, shape_index: int, second_line_index: int) -> int:
    """Write the row `count` of `events`, and return their new count."""
    if count == MAX_FRAME_EVENT_COUNT:
        return count
    row = events[count]
    row.kind = kind
    row.track_id = item.track_id
    row.class_index = item.class_index
    row.shape_index = shape_index
    row.second_line_index = second_line_index
    return count + 1


@compile_inline
def _find_object(scene: Record, objects: Array, track: Record) -> int:
    index = np.int64(scene.object_indexes[track.slot])
    is_found = scene.object_bits >> index & 1 and objects[index].track_id == track.track_id
    return index if is_found else _NO_OBJECT  # type: ignore[return-value]


@compile_inline
def _allocate_object(scene: Record, objects: Array, now_ms: int) -> int:
    """Delete the expired objects, and return a free index, or that of the object that has lost its track first."""
    oldest_index, max_age_ms = 0, -1
    for index in iterate_bits(scene.object_bits):
        age_ms = _get_age_ms(now_ms, objects[index].tracked_timestamp_ms)
        if age_ms > _RETENTION_MS:
            scene.object_bits ^= 1 << index
        if age_ms > max_age_ms:
            oldest_index, max_age_ms = index, age_ms
    for index in iterate_bits(~scene.object_bits & (1 << _MAX_OBJECT_COUNT) - 1):
        return index
    return oldest_index


@compile_inline
def _start_object(scene: Record, objects: Array, track: Record, zone_bits: int, now_ms: int) -> int:
    index = _allocate_object(scene, objects, now_ms)
    scene.object_bits |= 1 << index
    scene.object_indexes[track.slot] = index
    item = objects[index]
    item.track_id = track.track_id
    item.start_position = complex((track.box[0] + track.box[2]) / 2, track.box[3])
    item.velocity = complex(track.velocity[0], track.velocity[1])
    item.start_timestamp_ms = item.counted_timestamp_ms = item.zone_timestamp_ms = now_ms
    item.is_reported = scene.is_takeover
    item.is_candidate = True
    item.visited_bits = zone_bits * scene.is_takeover
    item.zone_bits = item.unreported_bits = item.crossed_bits = 0
    for line_index in range(MAX_LINE_COUNT):
        item.origin_bits[line_index] = 0
    return index


@compile_inline
def start_frame(scene: Record, now_ms: int) -> None:
    if not scene.has_started:
        scene.has_started = True
        scene.start_timestamp_ms = now_ms
    if scene.is_takeover and _get_age_ms(now_ms, scene.start_timestamp_ms) > _TAKEOVER_DURATION_MS:
        scene.is_takeover = False


@compile_inline
def keep_object(scene: Record, objects: Array, track: Record, now_ms: int) -> None:
    """Take a box whose score is too low to count."""
    index = _find_object(scene, objects, track)
    if index != _NO_OBJECT:
        objects[index].tracked_timestamp_ms = now_ms


@compile_inline
def follow_object(scene: Record, objects: Array, track: Record, zone_bits: int, now_ms: int) -> int:
    """Take a counted box in the zones `zone_bits`. Return a bit for its object if that needs `report_object`."""
    index = _find_object(scene, objects, track)
    if index == _NO_OBJECT:
        index = _start_object(scene, objects, track, zone_bits, now_ms)
    item, box = objects[index], track.box
    weight = min(_get_age_ms(now_ms, item.counted_timestamp_ms) / _VELOCITY_TIME_CONSTANT_MS, 1.0)
    item.velocity += weight * (complex(track.velocity[0], track.velocity[1]) - item.velocity)
    item.position = complex((box[0] + box[2]) / 2, box[3])
    item.height = box[3] - box[1]
    item.extent = math.sqrt((box[2] - box[0]) * item.height)
    item.class_index = track.class_index
    item.counted_timestamp_ms = item.tracked_timestamp_ms = now_ms
    if scene.has_new_zones and item.is_reported:  # their indexes may have changed, and no object has just entered
        item.visited_bits = zone_bits
    if zone_bits != item.zone_bits:
        item.zone_bits = zone_bits
        item.zone_timestamp_ms = now_ms
    item.unreported_bits |= zone_bits & ~item.visited_bits
    item.visited_bits |= zone_bits
    if item.visited_bits != zone_bits and _get_age_ms(now_ms, item.zone_timestamp_ms) >= _VISIT_END_DELAY_MS:
        item.visited_bits = zone_bits
    return np.int64(item.is_candidate or not item.is_reported or item.unreported_bits != 0) << index  # type: ignore[return-value]


@compile_inline
def _find_predecessor(scene: Record, objects: Array, item: Record, now_ms: int) -> int:
    """Return the index of the older object without a counted box that best predicts the candidate `item`."""
    best_index, best_distance = _NO_OBJECT, 1.0
    for index in iterate_bits(scene.object_bits):
        other = objects[index]
        gap_ms = _get_age_ms(now_ms, other.counted_timestamp_ms)
        is_older = _get_age_ms(now_ms, other.start_timestamp_ms) > _get_age_ms(now_ms, item.start_timestamp_ms)
        if not (0 < gap_ms < _MAX_GAP_MS and is_older and other.class_index == item.class_index):
            continue
        extent = (item.extent + other.extent) / 2
        is_alike = max(item.height, other.height) < _MAX_HEIGHT_RATIO * min(item.height, other.height)
        if is_alike and abs(item.velocity - other.velocity) < _MAX_VELOCITY_DIFFERENCE * extent:
            predicted = other.position + (other.velocity + item.velocity) * (gap_ms / 2000)
            distance = abs(item.position - predicted) / (extent * (_MAX_DISTANCE + _MAX_DISTANCE_RATE * gap_ms / 1000))
            if distance < best_distance:
                best_index, best_distance = index, distance
    return best_index


@compile_inline
def _inherit_state(item: Record, other: Record, events: Array, count: int) -> int:
    """Make the candidate `item` continue `other`, and report the movements that began there. Return the new `count`."""
    for line_index in range(MAX_LINE_COUNT):
        origin_bits = other.origin_bits[line_index] & ~item.crossed_bits
        if item.crossed_bits >> line_index & 1:
            for origin_index in iterate_bits(origin_bits):
                count = _add_event(events, count, MOVEMENT_EVENT, item, origin_index, line_index)
        else:
            item.origin_bits[line_index] |= origin_bits
    item.crossed_bits |= other.crossed_bits
    item.unreported_bits = item.unreported_bits & ~other.visited_bits | other.unreported_bits
    item.visited_bits |= other.visited_bits
    item.is_reported |= other.is_reported
    item.is_candidate = False
    item.start_position = other.start_position
    item.start_timestamp_ms = other.start_timestamp_ms
    return count


@compile_inline
def report_object(scene: Record, objects: Array, index: int, frame: Record, events: Array, count: int) -> int:
    """Add an object's appearance and visits to `events` if they are due, and return the new `count`.

    Call this after `follow_object` for all of the frame's boxes, which tells the objects that have none.
    """
    item, now_ms = objects[index], frame.timestamp_ms
    item.is_candidate &= frame.state == CLEAR  # In a flagged scene, a new track is mostly another object.
    if item.is_candidate:
        item.is_candidate = _get_age_ms(now_ms, item.start_timestamp_ms) < _MAX_CANDIDATE_AGE_MS
        other_index = _find_predecessor(scene, objects, item, now_ms)
        if other_index != _NO_OBJECT:
            count = _inherit_state(item, objects[other_index], events, count)
            scene.object_bits ^= 1 << other_index
    has_lasted = _get_age_ms(now_ms, item.start_timestamp_ms) >= _MIN_DURATION_MS
    if not item.is_reported and has_lasted and abs(item.position - item.start_position) > _MIN_TRAVEL * item.extent:
        item.is_reported = True
        count = _add_event(events, count, TRACK_EVENT, item, 0, 0)
    if item.is_reported:
        for zone_index in iterate_bits(item.unreported_bits):
            count = _add_event(events, count, VISIT_EVENT, item, zone_index, 0)
        item.unreported_bits = 0
    return count


@compile_inline
def _cross_line(item: Record, line_index: int, events: Array, count: int) -> int:
    """Add a movement from each line that `item` has crossed since it last crossed this one. Return the new `count`."""
    for origin_index in iterate_bits(item.origin_bits[line_index]):
        count = _add_event(events, count, MOVEMENT_EVENT, item, origin_index, line_index)
    for other_index in range(MAX_LINE_COUNT):
        item.origin_bits[other_index] |= 1 << line_index
    item.origin_bits[line_index] = 0
    item.crossed_bits |= 1 << line_index
    return count


@compile_inline
def add_crossings(scene: Record, objects: Array, lines: Array, crossings: Array, events: Array, count: int) -> int:
    """Add the movements that one frame's `crossings` end, and return the new `count`.

    Of the lines that an object has crossed within the frame, it has crossed the farthest first.
    """
    for index in iterate_bits(scene.object_bits):
        item, line_bits = objects[index], 0
        for crossing in crossings:
            line_bits |= np.int64(crossing.track_id == item.track_id) << crossing.line_index
        while line_bits:
            first_index, max_distance = 0, -1.0
            for line_index in iterate_bits(line_bits):
                distance = abs(compute_distance(lines[line_index], item.position.real, item.position.imag))
                if not distance <= max_distance:
                    first_index, max_distance = line_index, distance
            count = _cross_line(item, first_index, events, count)
            line_bits ^= 1 << first_index
    return count
