"""Labels for a device that has none: what a frozen copy of the network finds in the training frames, at two scales."""

import itertools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from dpsplit.detector.boxes import merge_candidates
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE, Boxes, Pixels, get_planes
from dpsplit.detector.gradients import FrameLabels, FramePair, compute_inputs
from dpsplit.detector.network import Network

MIN_LABEL_SCORE, MIN_IGNORED_SCORE = 0.5, 0.3
_ZOOM = 1.5
# Sizes are the square root of a box's area. Each scale labels the objects that it finds better.
_MAX_ENLARGED_SIZE, _MIN_ORIGINAL_SIZE = 23, 17
_MAX_CONTAINED_FRACTION = 0.7
_FRAME_SIZE = np.array([FRAME_WIDTH, FRAME_HEIGHT])
_TILE_SIZE = np.rint(_FRAME_SIZE / _ZOOM).astype(int)
_BORDER_WIDTH = 2


def label_frames(teacher: Network, pairs: Sequence[FramePair]) -> list[FrameLabels]:
    """Label the second frame of each pair. `teacher` has the base model: a trained one's labels erase the gain."""
    large_boxes = [boxes[_compute_sizes(boxes) > _MIN_ORIGINAL_SIZE] for boxes in _detect_objects(teacher, pairs)]
    corners = itertools.product(*((0, size) for size in _FRAME_SIZE - _TILE_SIZE))
    small_boxes = [_detect_small_objects(teacher, pairs, np.array(corner)) for corner in corners]
    return [_select_labels(np.concatenate(parts)) for parts in zip(large_boxes, *small_boxes, strict=True)]


def _detect_objects(teacher: Network, pairs: Sequence[FramePair]) -> list[Boxes]:
    return [teacher.detect_objects(inputs) for inputs in compute_inputs(teacher, pairs)]


def _detect_small_objects(teacher: Network, pairs: Sequence[FramePair], corner: NDArray[np.int64]) -> list[Boxes]:
    """Detect in one enlarged, mirrored tile of each frame. A box at an inner border may be cut, and is dropped."""
    (left, top), (right, bottom) = INPUT_SCALE * corner, INPUT_SCALE * (corner + _TILE_SIZE)

    def enlarge_tile(pixels: Pixels) -> Pixels:
        tiles = map(Image.fromarray, get_planes(pixels[top:bottom, left:right][:, ::-1]))
        planes = [tile.resize((pixels.shape[1], pixels.shape[0]), Image.Resampling.BILINEAR) for tile in tiles]
        return np.array(planes, np.uint8).transpose(1, 2, 0)

    detections = []
    for boxes in _detect_objects(teacher, [FramePair(*map(enlarge_tile, pair)) for pair in pairs]):
        boxes[:, [0, 2]] = FRAME_WIDTH - boxes[:, [2, 0]]
        is_whole = np.where(corner > 0, boxes[:, :2], _FRAME_SIZE - boxes[:, 2:4]).min(1) > _BORDER_WIDTH
        boxes[:, :4] = boxes[:, :4] * np.tile(_TILE_SIZE / _FRAME_SIZE, 2) + np.tile(corner, 2)
        detections.append(boxes[is_whole & (_compute_sizes(boxes) < _MAX_ENLARGED_SIZE)])
    return detections


def _select_labels(detections: Boxes) -> FrameLabels:
    """Merge the scales, and drop each box that lies mostly inside one with a higher score."""
    boxes = merge_candidates(detections[detections[:, 4] >= MIN_IGNORED_SCORE])
    extents = np.minimum(boxes[:, None, 2:4], boxes[:, 2:4]) - np.maximum(boxes[:, None, :2], boxes[:, :2])
    is_contained = np.triu(extents.clip(0).prod(2) > _MAX_CONTAINED_FRACTION * _compute_sizes(boxes) ** 2, 1).any(0)
    boxes = boxes[~is_contained & (boxes[:, 2:4] - boxes[:, :2] > 1).all(1)]
    rows, is_label = boxes[:, [5, 0, 1, 2, 3]], boxes[:, 4] >= MIN_LABEL_SCORE
    return FrameLabels(rows[is_label], rows[~is_label])


def _compute_sizes(boxes: Boxes) -> NDArray[np.float32]:
    return np.sqrt((boxes[:, 2:4] - boxes[:, :2]).prod(1))
