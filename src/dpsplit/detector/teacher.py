"""Labels for a device that has none: what a frozen copy of the network finds in the training frames, at two scales."""

import itertools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.boxes import merge_candidates
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE, PADDING_VALUE, Boxes, Pixels, get_planes
from dpsplit.detector.gradients import compute_inputs
from dpsplit.detector.network import Network
from dpsplit.detector.training_sample import FrameLabels, FramePair

MIN_LABEL_SCORE, MIN_IGNORED_SCORE = 0.5, 0.3
# Sizes are the square root of a box's area. The second scale is 2 if the median box is small, and 0.5 otherwise.
_SMALL_MEDIAN_SIZE, _MAX_ENLARGED_SIZE, _MIN_REDUCED_SIZE = 20, 24, 40
_MAX_CONTAINED_FRACTION = 0.7
_HALF_SIZE = np.array([FRAME_WIDTH, FRAME_HEIGHT]) // 2


def label_frames(teacher: Network, pairs: Sequence[FramePair]) -> list[FrameLabels]:
    """Label the second frame of each pair. `teacher` has the base model: a trained one's labels erase the gain."""
    detections = _detect_boxes(teacher, pairs)
    sizes = _compute_sizes(np.concatenate([boxes[boxes[:, 4] >= MIN_LABEL_SCORE] for boxes in detections]))
    if len(sizes) and np.median(sizes) >= _SMALL_MEDIAN_SIZE:
        further_detections = [_detect_large_objects(teacher, pairs)]
    else:
        corners = itertools.product(*((0, size) for size in _HALF_SIZE))
        further_detections = [_detect_small_objects(teacher, pairs, *corner) for corner in corners]
    return [_select_labels(np.concatenate(parts)) for parts in zip(detections, *further_detections, strict=True)]


def _detect_boxes(teacher: Network, pairs: Sequence[FramePair]) -> list[Boxes]:
    return [merge_candidates(teacher.detect_objects(inputs)) for inputs in compute_inputs(teacher, pairs)]


def _detect_small_objects(teacher: Network, pairs: Sequence[FramePair], left: int, top: int) -> list[Boxes]:
    """Detect in one quarter of each frame, enlarged. A box at its border may be part of an object, and is dropped."""

    def enlarge_quarter(pixels: Pixels) -> Pixels:
        quarter = pixels[top * INPUT_SCALE :, left * INPUT_SCALE :][: len(pixels) // 2, : pixels.shape[1] // 2]
        pixel_pairs = np.multiply(quarter.transpose(2, 0, 1), np.uint16(0x0101), order="C")
        return pixel_pairs.view(np.uint8).repeat(2, 1).transpose(1, 2, 0)

    detections = []
    for boxes in _detect_boxes(teacher, [FramePair(*map(enlarge_quarter, pair)) for pair in pairs]):
        is_inside = ((boxes[:, :2] > 1) & (boxes[:, 2:4] < 2 * _HALF_SIZE - 1)).all(1)
        boxes[:, :4] = boxes[:, :4] / 2 + (left, top) * 2
        detections.append(boxes[is_inside & (_compute_sizes(boxes) < _MAX_ENLARGED_SIZE)])
    return detections


def _detect_large_objects(teacher: Network, pairs: Sequence[FramePair]) -> list[Boxes]:
    """Detect in each frame at half its size, in the middle of a padded one."""

    def reduce_frame(pixels: Pixels) -> Pixels:
        planes, (height, width) = np.full_like(get_planes(pixels), PADDING_VALUE), pixels.shape[:2]
        planes[:, height // 4 : -height // 4, width // 4 : -width // 4] = get_planes(pixels[::2, ::2])
        return planes.transpose(1, 2, 0)

    detections = []
    for boxes in _detect_boxes(teacher, [FramePair(*map(reduce_frame, pair)) for pair in pairs]):
        boxes[:, :4] = 2 * boxes[:, :4] - np.tile(_HALF_SIZE, 2)
        detections.append(boxes[_compute_sizes(boxes) > _MIN_REDUCED_SIZE])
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
