"""Line crossings and zone membership of tracks. An object's position is the middle of its box's lower edge."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from dpsplit.counts.tracking import gaps, objects, splits
from dpsplit.counts.tracking.bits import iterate_bits
from dpsplit.counts.tracking.compilation import Array, Record, compile_cached, compile_inline
from dpsplit.counts.tracking.lines import compute_distance
from dpsplit.counts.tracking.motion import MIN_UPRIGHT_ASPECT
from dpsplit.counts.tracking.records import MAX_TRACK_COUNT, MIN_COUNTED_SCORE, TrackedFrames, build_dtype, clear_row
from dpsplit.counts.tracking.scene_states import COVERED, MOVED
from dpsplit.counts.tracking.vector import prefetch_bytes, prefetch_rows
from dpsplit.detector.frames import Letterbox
from dpsplit.protocol.camera_layout import MAX_LINE_COUNT, MAX_ZONE_COUNT, MAX_ZONE_POINT_COUNT, CameraLayout, Point

# A crossing counts once the object is `_MARGIN` past the line, or its track has ended, and it has come `_MIN_TRAVEL`
# across the line. A box that jitters on a line does neither. Both are in units of the box's size across the line.
_MARGIN, _MIN_TRAVEL = 0.2, 0.6
# A path starts at this score, since a fast object can pass a line before its track is confirmed. Its crossings wait for
# its first counted box.
_MIN_STARTING_SCORE = 0.1
# A path ends when its track has had no counted box for some frames. It continues if the track returns.
_ENDED_FRAME_COUNT, _MAX_ABSENT_FRAME_COUNT = 4, 120
_MIN_ENDING_SPEED = 0.4  # in extents per second, of a path that ends with its session
# A box is at the border within this fraction of its size and this time, if it moves at least these sizes per second.
_BORDER_MARGIN, _BORDER_TIME_S, _MIN_BORDER_SPEED = 0.25, 0.2, 0.3
# The border cuts a leaving object's box, whose track then slows down or rebounds. So its fastest exit holds this long.
_EXIT_DURATION_MS = 1000
# A person whose track ends beside another's may be hidden by that person, and crosses with them for this time. Both
# boxes are upright and have travelled their extent, and their velocities differ by at most this fraction.
_HIDDEN_DURATION_MS, _MAX_VELOCITY_DIFFERENCE = 5000, 0.5
# That person may return under a new track, within this many box heights of the other.
_MAX_RETURN_DISTANCE, _MAX_HEIGHT_RATIO = 3.0, 1.5
# An object that appears in these first frames may have entered earlier, when another session or layout counted it.
_INITIAL_FRAME_COUNT = 5
# Boxes are clipped to the picture, so a position can lie exactly on its border. Points on the border move outwards.
_OUTSIDE_FRACTIONS = {0.0: -0.002, 1.0: 1.002}

MAX_FRAME_ROW_COUNT = 4 * MAX_TRACK_COUNT * MAX_LINE_COUNT  # bounds one frame's crossings, and its occupants
_PREFETCHED_LAYOUT_BYTES = 96  # of its lines, and of its sides: most cameras have few

_LAYOUT_DTYPE = build_dtype(
    frame_count=np.int64,  # since the paths were discarded
    line_count=np.int64,
    side_count=np.int64,
    slot_bits=np.int64,  # the slots that hold a path
    picture=(np.float32, 4),
    lines=(np.float32, (MAX_LINE_COUNT, 5)),  # the first point, the unit direction and the length
    # Each side of a zone that is not horizontal: x0, y0, y1, dx/dy and the zone's index.
    sides=(np.float32, (MAX_ZONE_COUNT * MAX_ZONE_POINT_COUNT, 5)),
)
_PATH_DTYPE = build_dtype(
    track_id=np.int64,
    first_sequence=np.int64,
    x=np.float32,
    y=np.float32,
    exit_x=np.float32,
    exit_y=np.float32,
    width=np.float32,
    height=np.float32,
    start_x=np.float32,
    start_y=np.float32,
    velocity=np.complex64,
    exit_velocity=np.complex64,  # 0 if the box is not leaving the picture
    exit_timestamp_ms=np.int64,
    **gaps.PATH_FIELDS,
    **splits.PATH_FIELDS,
    hidden_timestamp_ms=np.int64,
    hidden_track_id=np.int64,
    hidden_slot=np.int64,
    hidden_bits=np.uint16,  # by line: the person whom it hides has yet to cross it
    proxied_bits=np.uint16,  # by line: its next crossing was counted while another person hid it
    absent_count=np.int16,
    passed_bits=np.uint16,  # by line: its latest change of side was between the line's ends
    class_index=np.uint8,
    is_initial=np.bool_,  # it started in the first `_INITIAL_FRAME_COUNT` frames
    is_counted=np.bool_,
    # By line, its largest distance on the side that it last clearly was on. It is positive to the right of the line.
    distances=(np.float32, MAX_LINE_COUNT),
)
_CROSSING_FIELDS = "session_id", "sequence", "timestamp_ms", "frame_index", "first_sequence", "track_id", "class_index"
CROSSING_DTYPE = build_dtype(**dict.fromkeys((*_CROSSING_FIELDS, "line_index", "direction_index"), np.int64))
OCCUPANT_DTYPE = build_dtype(frame_index=np.int64, zone_index=np.int64, class_index=np.int64)


class Counts(NamedTuple):
    """`frame_index` is a row of the tracked frames, and `direction_index` one of camera_layout.DIRECTIONS."""

    crossings: Array
    occupants: Array
    events: Array  # objects.EVENT_DTYPE


class CounterArrays(NamedTuple):
    layouts: Array  # by session
    paths: Array  # by session and slot
    scenes: Array  # by session
    objects: Array  # by session and index


class TrackCounter:
    """Counts confirmed tracks, except in frames in which the camera is covered or moved."""

    def __init__(self, session_count: int) -> None:
        self._layouts = np.zeros(session_count, _LAYOUT_DTYPE)
        self._paths = np.zeros((session_count, MAX_TRACK_COUNT), _PATH_DTYPE)
        self.arrays = CounterArrays(self._layouts, self._paths, *objects.allocate_objects(session_count))
        self._output = allocate_counts()

    def clear_layout(self, session_id: int) -> None:
        """Remove the session's lines and zones, and touch its pages, so that their faults delay no frame."""
        for array in self.arrays:
            clear_row(array, session_id)

    def mark_takeover(self, session_id: int) -> None:
        """Declare that another session has reported the objects that are in view at the next frame."""
        scene = self.arrays.scenes[session_id]
        scene["object_bits"] = scene["has_started"] = 0
        scene["is_takeover"] = True

    def set_layout(self, session_id: int, layout: CameraLayout, letterbox: Letterbox) -> None:
        """Replace the session's lines and zones, and forget the sides on which its tracks were."""
        record, sides = self._layouts[session_id], []
        record["frame_count"] = 0
        self.arrays.scenes["has_new_zones"][session_id] = True
        for index, line in enumerate(layout.lines):
            (x0, y0), (x1, y1) = _map_points(line.points, letterbox)
            length = math.hypot(x1 - x0, y1 - y0) + 1e-9
            record["lines"][index] = x0, y0, (x1 - x0) / length, (y1 - y0) / length, length
        for index, zone in enumerate(layout.zones):
            points = _map_points(zone.points, letterbox)
            for (x0, y0), (x1, y1) in zip(points, points[1:] + points[:1], strict=True):
                if y0 != y1:
                    sides.append((x0, y0, y1, (x1 - x0) / (y1 - y0), index))
        record["picture"] = letterbox.picture_box
        record["sides"][: len(sides)] = np.reshape(sides, (-1, 5))
        record["line_count"], record["side_count"], record["slot_bits"] = len(layout.lines), len(sides), 0

    def update_layout(self, session_id: int, layout: CameraLayout, letterbox: Letterbox) -> None:
        """Replace the session's lines and zones. Crossings in progress continue on the lines whose points stay."""
        record, paths = self._layouts[session_id], self._paths[session_id]
        old_lines = record["lines"][: record["line_count"]].tolist()
        old_counts = record["frame_count"], record["slot_bits"]
        self.set_layout(session_id, layout, letterbox)
        lines = record["lines"][: record["line_count"]].tolist()
        old_indexes = np.array([old_lines.index(line) if line in old_lines else -1 for line in lines], np.intp)
        if old_lines:
            objects.reindex_lines(self.arrays.objects[session_id], old_indexes)
        if (old_indexes >= 0).any():
            record["frame_count"], record["slot_bits"] = old_counts
            _reindex_lines(paths, record["lines"][: len(lines)], old_indexes)

    def count_frames(self, tracked: TrackedFrames, is_counted: Array = None) -> Counts:
        """Take every frame that the head outputs, in order. `is_counted` may select some of them."""
        is_counted = np.ones(len(tracked.frames), np.bool_) if is_counted is None else is_counted
        parts: list[Counts] = []
        start = 0
        while start < len(tracked.frames) or not parts:
            start, *counts = _count_frames(self.arrays, tracked, is_counted, start, self._output)
            parts.append(Counts(*(rows[:count].copy() for rows, count in zip(self._output, counts, strict=True))))
        return parts[0] if len(parts) == 1 else Counts(*map(np.concatenate, zip(*parts, strict=True)))


def allocate_counts() -> Counts:
    return Counts(
        np.empty(2 * MAX_FRAME_ROW_COUNT, CROSSING_DTYPE),
        np.empty(2 * MAX_FRAME_ROW_COUNT, OCCUPANT_DTYPE),
        np.empty(2 * objects.MAX_FRAME_EVENT_COUNT, objects.EVENT_DTYPE),
    )


def build_ending_frames(tracked: TrackedFrames) -> TrackedFrames:
    """Return copies of each session's last frame without its moving tracks. Counting them ends those paths.

    A standing object keeps its path, because the next session may see it on the other side of a line.
    """
    _, reversed_indexes = np.unique(tracked.frames["session_id"][::-1], return_index=True)
    indexes, tracks = np.sort(len(tracked.frames) - 1 - reversed_indexes), tracked.tracks
    areas = (tracks["box"][:, 2:] - tracks["box"][:, :2]).prod(1)
    is_standing = np.square(tracks["velocity"]).sum(1) < _MIN_ENDING_SPEED**2 * areas
    frames, tracks = tracked.frames[indexes], tracks[is_standing & np.isin(tracks["frame_index"], indexes)]
    frames["track_start"] = tracks["frame_index"].searchsorted(indexes)
    frames["track_count"] = tracks["frame_index"].searchsorted(indexes, "right") - frames["track_start"]
    return TrackedFrames(frames.repeat(_ENDED_FRAME_COUNT), tracks)


def _map_points(points: Sequence[Point], letterbox: Letterbox) -> list[tuple[float, float]]:
    (width, height), (left, top) = letterbox.content_size, letterbox.offset
    return [
        (left + width * _OUTSIDE_FRACTIONS.get(x, x), top + height * _OUTSIDE_FRACTIONS.get(y, y)) for x, y in points
    ]


def _reindex_lines(paths: Array, lines: Array, old_indexes: Array) -> None:
    """Move the paths' state for each of `lines` from its index in `old_indexes`, which is -1 for a new line."""
    is_kept, indexes = old_indexes >= 0, np.arange(len(lines))
    offsets_x, offsets_y = paths["x"][:, None] - lines[:, 0], paths["y"][:, None] - lines[:, 1]
    distances = lines[:, 2] * offsets_y - lines[:, 3] * offsets_x
    paths["distances"][:, indexes] = np.where(is_kept, paths["distances"][:, old_indexes], distances)
    for name in ("hidden_bits", "proxied_bits", "passed_bits", "jump_bits", "crossed_bits", "recent_bits"):
        paths[name] = (paths[name][:, None] >> old_indexes[is_kept] & 1) @ (1 << indexes[is_kept])


@compile_inline
def _move_path(path: Record, layout: Record, x: float, y: float) -> None:
    for index in range(layout.line_count):
        line = layout.lines[index]
        distance, previous_distance = compute_distance(line, x, y), compute_distance(line, path.x, path.y)
        if distance * path.distances[index] >= path.distances[index] ** 2:
            path.distances[index] = distance
        if (distance > 0) != (previous_distance > 0):
            fraction = distance / (distance - previous_distance)
            offset = line[2] * (x + fraction * (path.x - x) - line[0])
            offset += line[3] * (y + fraction * (path.y - y) - line[1])
            path.passed_bits = path.passed_bits & ~(1 << index) | (0 <= offset <= line[4]) << index
    path.x, path.y = x, y


@compile_inline
def _extend_to_border(track: Record, picture: Array, direction: int) -> tuple[float, float]:
    """Return the position at which a box at the border leaves the picture, or (`direction` -1) at which it entered.

    The detector misses an object that is mostly outside. For any other box, or `direction` 0, return its position.
    """
    box, velocity = track.box, (direction * track.velocity[0], direction * track.velocity[1])
    position, speed, time_s = ((box[0] + box[2]) / 2, box[3] * 1.0), math.hypot(velocity[0], velocity[1]), math.inf
    for axis in range(2):
        side, size = axis + 2 * (velocity[axis] > 0), box[axis + 2] - box[axis]
        is_at_border = abs(picture[side] - box[side]) < _BORDER_MARGIN * size + _BORDER_TIME_S * abs(velocity[axis])
        if is_at_border and abs(velocity[axis]) > max(_MIN_BORDER_SPEED * size, speed / 3):
            time_s = min(time_s, (picture[side] - position[axis]) / velocity[axis])
    time_s = 0.0 if time_s == math.inf else time_s
    return position[0] + time_s * velocity[0], position[1] + time_s * velocity[1]


@compile_inline
def _follow_track(path: Record, layout: Record, track: Record, is_new: bool, timestamp_ms: int) -> None:
    box = track.box
    if is_new:
        path.is_initial = layout.frame_count <= _INITIAL_FRAME_COUNT
        path.x, path.y = _extend_to_border(track, layout.picture, 0 if path.is_initial else -1)
        path.passed_bits = path.hidden_bits = path.proxied_bits = path.exit_velocity = 0
        path.start_x, path.start_y, path.is_counted = path.x, path.y, False
        gaps.start_path(path, (box[0] + box[2]) / 2, box[3], timestamp_ms)
    if is_new or track.is_ambiguous:
        for index in range(layout.line_count):
            path.distances[index] = compute_distance(layout.lines[index], path.x, path.y)
    _move_path(path, layout, (box[0] + box[2]) / 2, box[3])
    path.velocity = complex(track.velocity[0], track.velocity[1])
    x, y = _extend_to_border(track, layout.picture, 1)
    velocity = path.velocity * (abs(x - path.x) + abs(y - path.y) > 0.01)
    is_ahead = (complex(path.exit_x - path.x, path.y - path.exit_y) * path.exit_velocity).real > 0
    is_recent = np.uint32(timestamp_ms - path.exit_timestamp_ms) < _EXIT_DURATION_MS
    if not (is_ahead and is_recent and abs(path.exit_velocity) > abs(velocity)):
        path.exit_x, path.exit_y, path.exit_velocity, path.exit_timestamp_ms = x, y, velocity, timestamp_ms
    path.width, path.height = box[2] - box[0], box[3] - box[1]
    path.track_id, path.first_sequence, path.class_index = track.track_id, track.first_sequence, track.class_index
    gaps.observe_score(path, track.score, timestamp_ms)
    path.absent_count = 0
    if track.score >= MIN_COUNTED_SCORE and not path.is_counted:
        path.is_counted = True
        splits.start_counting(path, timestamp_ms)
        gaps.discard_unexplained_crossings(path, layout, timestamp_ms)


@compile_inline
def _settle_crossings(
    path: Record, layout: Record, paths: Array, margin: float, frames: Array, frame_index: int, rows: Array
) -> int:
    """Write the crossings of the lines that the path is clearly beyond, and return their count."""
    count, frame = 0, frames[frame_index]
    for index in range(layout.line_count):
        line = layout.lines[index]
        distance, origin = compute_distance(line, path.x, path.y), path.distances[index]
        size = math.sqrt((line[3] * path.width) ** 2 + (line[2] * path.height) ** 2)
        is_beyond = distance * origin < 0 and abs(distance) > margin * size
        if is_beyond and abs(distance - origin) > _MIN_TRAVEL * size and path.is_counted:
            if splits.find_successor(path, layout, paths, frame) != splits.NO_SUCCESSOR:
                break
            path.distances[index], row = distance, rows[count]
            row.session_id, row.sequence, row.timestamp_ms = frame.session_id, frame.sequence, frame.timestamp_ms
            row.frame_index, row.first_sequence, row.track_id = frame_index, path.first_sequence, path.track_id
            row.class_index, row.line_index, row.direction_index = path.class_index, index, distance < 0
            path.jump_bits &= ~(1 << index)
            has_crossed = bool(path.passed_bits >> index & 1) and not gaps.defer_jump(path, layout, index, size, frame)
            count += has_crossed and not path.proxied_bits >> index & 1
            path.proxied_bits &= ~(1 << index)
            if has_crossed:
                splits.record_crossing(path, index, frame.timestamp_ms)
            is_recent = np.uint32(frame.timestamp_ms - path.hidden_timestamp_ms) < _HIDDEN_DURATION_MS
            if has_crossed and is_recent and path.hidden_bits >> index & 1:
                rows[count] = row
                rows[count].track_id = path.hidden_track_id
                count += 1
                hidden_path = paths[path.hidden_slot]
                hidden_path.proxied_bits |= (hidden_path.track_id == path.hidden_track_id) << index
            path.hidden_bits &= ~(1 << index)
    return count


@compile_inline
def _end_path(path: Record, layout: Record, paths: Array, frames: Array, frame_index: int, rows: Array) -> int:
    _move_path(path, layout, path.exit_x, path.exit_y)
    return _settle_crossings(path, layout, paths, 0.0, frames, frame_index, rows)


@compile_inline
def _are_adjacent(path: Record, other: Record) -> bool:
    """Return whether `other` is a counted, present path of the same class, within the mean size of both boxes."""
    x, y = (other.x - path.x) / (other.width + path.width), (other.y - path.y) / (other.height + path.height)
    is_present = other.is_counted and not other.absent_count
    return bool(is_present and other.class_index == path.class_index and math.hypot(x, y) < 0.5)


@compile_inline
def _may_be_companion(path: Record, other: Record) -> bool:
    """Return whether a new `path` may be the person whom `other` hid: it is near, as tall, and walks the same way."""
    is_near = math.hypot(other.x - path.x, other.y - path.y) < _MAX_RETURN_DISTANCE * other.height
    is_parallel = abs(other.velocity - path.velocity) < abs(other.velocity)
    is_alike = max(path.height, other.height) < _MAX_HEIGHT_RATIO * min(path.height, other.height)
    return bool(is_near and is_parallel and is_alike and other.class_index == path.class_index)


@compile_inline
def _is_walking(path: Record) -> bool:
    has_travelled = (path.x - path.start_x) ** 2 + (path.y - path.start_y) ** 2 > path.width * path.height
    return bool(path.is_counted and has_travelled and path.height > MIN_UPRIGHT_ASPECT * path.width)


@compile_inline
def _hide_path(ended_slot: int, layout: Record, paths: Array, timestamp_ms: int) -> None:
    """Attach an ended path to a person who walks beside it, if any: the detector gives two such people one box."""
    path = paths[ended_slot]
    for slot in range(MAX_TRACK_COUNT if _is_walking(path) and not path.exit_velocity else 0):
        other = paths[slot]
        is_parallel = abs(other.velocity - path.velocity) < _MAX_VELOCITY_DIFFERENCE * abs(other.velocity)
        is_parallel &= (path.steady_velocity * other.velocity.conjugate()).real >= 0
        if layout.slot_bits >> slot & 1 and is_parallel and _are_adjacent(path, other) and _is_walking(other):
            other.hidden_timestamp_ms, other.hidden_track_id, other.hidden_bits = timestamp_ms, path.track_id, 0
            for index in range(layout.line_count):
                other.hidden_bits |= (other.distances[index] * path.distances[index] > 0) << index
            other.hidden_slot, other.hidden_bits = ended_slot, other.hidden_bits & ~path.proxied_bits
            return


@compile_inline
def _reveal_path(path: Record, paths: Array, is_first_count: bool) -> None:
    """Stop counting a hidden person who may have reappeared as `path`."""
    for other in paths:
        if other.hidden_bits:
            is_companion = _are_adjacent(path, other) or (is_first_count and _may_be_companion(path, other))
            other.hidden_bits *= other.hidden_track_id != path.track_id and not is_companion


@compile_inline
def _find_crossings(layout: Record, paths: Array, tracked: TrackedFrames, frame_index: int, rows: Array) -> int:
    frame, count, absent_bits = tracked.frames[frame_index], 0, layout.slot_bits
    for track in tracked.tracks[frame.track_start : frame.track_start + frame.track_count]:
        path, bit = paths[track.slot], 1 << track.slot
        is_new = not layout.slot_bits & bit or path.track_id != track.track_id
        if track.score >= (MIN_COUNTED_SCORE if path.is_counted and not is_new else _MIN_STARTING_SCORE):
            if is_new and layout.slot_bits & bit:
                count += _end_path(path, layout, paths, tracked.frames, frame_index, rows[count:])
            was_present = not is_new and path.is_counted and path.absent_count < _ENDED_FRAME_COUNT
            is_first_count = is_new or not path.is_counted
            _follow_track(path, layout, track, is_new, frame.timestamp_ms)
            if path.is_counted and not was_present:
                _reveal_path(path, paths, is_first_count)
            count += _settle_crossings(path, layout, paths, _MARGIN, tracked.frames, frame_index, rows[count:])
            if track.score >= gaps.MIN_STEADY_SCORE:
                gaps.record_steady_box(path, layout, frame.timestamp_ms)
            layout.slot_bits, absent_bits = layout.slot_bits | bit, absent_bits & ~bit
    for slot in iterate_bits(absent_bits):
        paths[slot].absent_count += 1
        if paths[slot].absent_count == _ENDED_FRAME_COUNT:
            count += _end_path(paths[slot], layout, paths, tracked.frames, frame_index, rows[count:])
            successor_slot = splits.find_successor(paths[slot], layout, paths, frame)
            if successor_slot != splits.NO_SUCCESSOR:
                splits.transfer_sides(paths[slot], paths[successor_slot], layout)
            else:
                _hide_path(slot, layout, paths, frame.timestamp_ms)
        layout.slot_bits ^= (paths[slot].absent_count == _MAX_ABSENT_FRAME_COUNT) << slot
    return count


@compile_inline
def _find_zones(layout: Record, box: Array) -> int:
    """Return a bit for each zone that contains the box's position, by the even-odd rule."""
    x, y, zone_bits = (box[0] + box[2]) / 2, box[3], 0
    for index in range(layout.side_count):
        side = layout.sides[index]
        if (side[1] > y) != (side[2] > y) and x < side[0] + (y - side[1]) * side[3]:
            zone_bits ^= 1 << int(side[4])
    return zone_bits


@compile_inline
def prefetch_layout(arrays: CounterArrays, session_id: int) -> None:
    prefetch_rows(arrays.scenes, session_id, session_id + 1)
    prefetch_bytes(np.int64(arrays.layouts[session_id:].ctypes.data), _PREFETCHED_LAYOUT_BYTES)
    prefetch_bytes(np.int64(arrays.layouts[session_id].sides[:].ctypes.data), _PREFETCHED_LAYOUT_BYTES)


@compile_inline
def prefetch_paths(arrays: CounterArrays, session_id: int) -> None:
    """It waits for `prefetch_layout`."""
    for slot in iterate_bits(arrays.layouts[session_id].slot_bits):
        prefetch_rows(arrays.paths[session_id], slot, slot + 1)
    for index in iterate_bits(arrays.scenes[session_id].object_bits):
        prefetch_rows(arrays.objects[session_id], index, index + 1)


@compile_inline
def restart_counting(arrays: CounterArrays, session_id: int) -> None:
    """Discard the crossings in progress. Another stream has reported the objects that are in view at the next frame."""
    layout = arrays.layouts[session_id]
    scene = arrays.scenes[session_id]
    layout.slot_bits = layout.frame_count = scene.object_bits = 0
    scene.has_started = False
    scene.is_takeover = True


@compile_inline
def count_frame(
    arrays: CounterArrays, tracked: TrackedFrames, frame_index: int, output: Counts
) -> tuple[int, int, int]:
    """Write the frame's crossings, occupants and events at the start of `output`, and return their counts."""
    frame = tracked.frames[frame_index]
    layout = arrays.layouts[frame.session_id]
    scene = arrays.scenes[frame.session_id]
    items = arrays.objects[frame.session_id]
    if frame.state in (MOVED, COVERED):
        layout.slot_bits = layout.frame_count = scene.object_bits = 0
        return 0, 0, 0
    layout.frame_count += 1
    crossing_count = occupant_count = event_count = due_bits = 0
    objects.start_frame(scene, frame.timestamp_ms)
    for track in tracked.tracks[frame.track_start : frame.track_start + frame.track_count]:
        if track.score < MIN_COUNTED_SCORE:
            objects.keep_object(scene, items, track, frame.timestamp_ms)
            continue
        zone_bits = _find_zones(layout, track.box)
        due_bits |= objects.follow_object(scene, items, track, zone_bits, frame.timestamp_ms)
        for zone_index in iterate_bits(zone_bits):
            row = output.occupants[occupant_count]
            row.frame_index, row.zone_index, row.class_index = frame_index, zone_index, track.class_index
            occupant_count += 1
    scene.has_new_zones = False
    for index in iterate_bits(due_bits):
        event_count = objects.report_object(scene, items, index, frame, output.events, event_count)
    if layout.line_count:
        crossing_count = _find_crossings(layout, arrays.paths[frame.session_id], tracked, frame_index, output.crossings)
    if crossing_count:
        crossings = output.crossings[:crossing_count]
        event_count = objects.add_crossings(scene, items, layout.lines, crossings, output.events, event_count)
    for event in output.events[:event_count]:
        event.frame_index = frame_index
    return crossing_count, occupant_count, event_count


@compile_cached
def _count_frames(
    arrays: CounterArrays, tracked: TrackedFrames, is_counted: Array, start: int, output: Counts
) -> tuple[int, int, int, int]:
    """Count frames from `start` on while `output` has room. Return the next frame's index and the output's counts."""
    crossing_count = occupant_count = event_count = 0
    for frame_index in range(start, len(tracked.frames)):
        is_full = max(crossing_count, occupant_count) + MAX_FRAME_ROW_COUNT >= len(output.crossings)
        if is_full or event_count + objects.MAX_FRAME_EVENT_COUNT >= len(output.events):
            return frame_index, crossing_count, occupant_count, event_count
        if is_counted[frame_index]:
            rest = Counts(
                output.crossings[crossing_count:], output.occupants[occupant_count:], output.events[event_count:]
            )
            counts = count_frame(arrays, tracked, frame_index, rest)
            crossing_count += counts[0]
            occupant_count += counts[1]
            event_count += counts[2]
    return len(tracked.frames), crossing_count, occupant_count, event_count
