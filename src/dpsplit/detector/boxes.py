"""Operations on detections, which are rows of (x0, y0, x1, y1, score, class index)."""

import math

import numpy as np
from numba import types

from dpsplit.detector.box_kernels import ROWS, measure_area, measure_intersection, order_by_score
from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, Boxes
from dpsplit.detector.replies import FIELD_STEPS, MAX_REPLY_SIZE_BYTES, RECORD_SIZE_BYTES

MIN_SCORE = 0.03
MAX_OVERLAP = 0.45
NO_TRACK = -1
_MIN_TRACK_OVERLAP = 0.15  # a reply's box is coarse: it has passed through the jitter and the grid
_MAX_CORNERS = (FRAME_WIDTH, FRAME_HEIGHT) * 2  # the upper limits of (x0, y0, x1, y1)


@compile_inline
def _measure_iou(boxes: Array, index: int, other_boxes: Array, other_index: int) -> float:
    intersection = measure_intersection(boxes, index, other_boxes, other_index)
    if not intersection:
        return 0.0
    return intersection / (measure_area(boxes, index) + measure_area(other_boxes, other_index) - intersection)


@compile_kernel(ROWS, types.float64, is_short=True)
def _merge_rows(candidates: Array, min_score: float) -> Array:
    leaders = np.empty(len(candidates), np.int64)  # the best candidate of each box
    sums = np.zeros((len(candidates), 5))  # of the weighted corners, and of the weights
    box_count = 0
    for index in order_by_score(candidates, min_score):
        box_index = 0
        while box_index < box_count and not (
            candidates[index, 5] == candidates[leaders[box_index], 5]
            and _measure_iou(candidates, index, candidates, leaders[box_index]) > MAX_OVERLAP
        ):
            box_index += 1
        if box_index == box_count:
            leaders[box_index] = index
            box_count += 1
        weight = np.float64(candidates[index, 4]) ** 2
        for column in range(4):
            sums[box_index, column] += weight * candidates[index, column]
        sums[box_index, 4] += weight
    boxes = np.empty((box_count, 6), np.float32)
    for box_index in range(box_count):
        for column in range(4):
            boxes[box_index, column] = min(max(sums[box_index, column] / sums[box_index, 4], 0), _MAX_CORNERS[column])
        boxes[box_index, 4] = candidates[leaders[box_index], 4]
        boxes[box_index, 5] = candidates[leaders[box_index], 5]
    return boxes


def merge_candidates(candidates: Boxes, min_score: float = 0.0) -> Boxes:
    """Apply greedy non-maximum suppression within each class, and return the clipped boxes by descending score.

    A box is the mean of the candidates that it suppresses, weighted by their squared scores, which must be positive.
    A row with a value that is not finite is no candidate.
    """
    boxes: Boxes = _merge_rows(np.ascontiguousarray(candidates, np.float32), min_score)
    return boxes


def compute_local_boxes(candidates: Boxes) -> Boxes:
    """Return rows of (x0, y0, x1, y1, score, class index) by descending score. `candidates` may hold any values."""
    return merge_candidates(candidates, MIN_SCORE)


@compile_inline
def _read_tracks(reply: Array) -> Array:
    """Return the rows of `replies.decode_reply`, with a seventh column of the identifiers' low 16 bits.

    A record that is no box keeps its score of 0.
    """
    content = np.zeros(MAX_REPLY_SIZE_BYTES, np.uint8)
    size_bytes = min(len(reply), MAX_REPLY_SIZE_BYTES)
    for index in range(size_bytes):
        content[index] = reply[index]
    tracks = np.empty(((size_bytes + RECORD_SIZE_BYTES - 2) // RECORD_SIZE_BYTES, 7), np.float32)
    for index in range(len(tracks)):
        record = content[1 + index * RECORD_SIZE_BYTES :]
        for axis in range(2):
            center = record[2 + axis] * FIELD_STEPS[2 + axis]
            half_size = math.exp(record[4 + axis] * FIELD_STEPS[4 + axis]) / 2
            tracks[index, axis] = center - half_size
            tracks[index, 2 + axis] = center + half_size
            tracks[index, 4 + axis] = record[axis] * FIELD_STEPS[axis]
        tracks[index, 6] = record[6] + 256 * record[7]
    return tracks


@compile_kernel(ROWS, describe_input(types.uint8, 1), is_short=True)
def _attach_tracks(local_boxes: Array, reply: Array) -> Array:
    tracks = _read_tracks(reply)
    boxes = np.empty((len(local_boxes), 7), np.float32)
    affinities = np.zeros((len(boxes), len(tracks)))
    for index in range(len(boxes)):
        for column in range(6):
            boxes[index, column] = local_boxes[index, column]
        boxes[index, 6] = NO_TRACK
        for track_index in range(len(tracks)):
            overlap = _measure_iou(boxes, index, tracks, track_index)
            if overlap >= _MIN_TRACK_OVERLAP and boxes[index, 5] == tracks[track_index, 5]:
                affinities[index, track_index] = overlap * tracks[track_index, 4] * boxes[index, 4]
    is_taken = np.zeros(len(tracks), np.bool_)
    for _ in range(len(tracks)):
        best_affinity = 0.0
        best_index = best_track_index = 0
        for index in range(len(boxes)):
            for track_index in range(len(tracks) if boxes[index, 6] == NO_TRACK else 0):
                if affinities[index, track_index] > best_affinity and not is_taken[track_index]:
                    best_affinity = affinities[index, track_index]
                    best_index = index
                    best_track_index = track_index
        if not best_affinity:
            break
        is_taken[best_track_index] = True
        boxes[best_index, 6] = tracks[best_track_index, 6]
    return boxes


def fuse_reply(local_boxes: Boxes, reply: bytes | None) -> Boxes:
    """Append a column of track identifiers to `local_boxes`. Each track names the one box that fits it best.

    The local boxes come from the clean frame, so no reply changes one. Raising the scores of tracked boxes lowered the
    accuracy on real cameras (journal/fusion.md).
    """
    boxes: Boxes = _attach_tracks(np.ascontiguousarray(local_boxes, np.float32), np.frombuffer(reply or b"", np.uint8))
    return boxes
