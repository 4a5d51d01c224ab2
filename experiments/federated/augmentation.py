"""Another view of a device's training frames. A student that only sees its teacher's input learns nothing new."""

import cv2
import numpy as np

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE, PADDING_VALUE, Boxes, Pixels
from dpsplit.detector.training_sample import FrameLabels, FramePair, TrainingSample

ZOOM_RANGE = (0.55, 2.0)
_FRAME_SIZE = np.array([FRAME_WIDTH, FRAME_HEIGHT])
_MIN_VISIBLE_FRACTION = 0.4


def augment_sample(sample: TrainingSample, generator: np.random.Generator) -> TrainingSample:
    """Apply one random zoom, shift, reflection and change of colour to all frames, and move the labels with them."""
    scales = np.exp(generator.uniform(*np.log(ZOOM_RANGE)) + generator.uniform(-0.08, 0.08, 2))
    offsets = _FRAME_SIZE * (1 - scales) * generator.uniform(0.1, 0.9, 2)
    if generator.random() < 0.5:
        scales[0], offsets[0] = -scales[0], FRAME_WIDTH - offsets[0]
    matrix = np.column_stack([np.diag(scales), INPUT_SCALE * offsets + scales / 2 - 0.5])
    curve = np.linspace(0, 1, 256)[:, None] ** np.exp(generator.uniform(-0.35, 0.35))
    gains = 255 * generator.uniform(0.65, 1.1) * generator.uniform(0.9, 1.1, 3)
    tables = (curve * gains + generator.uniform(-5, 25)).clip(0, 255).astype(np.uint8).T.copy()

    def transform_frame(pixels: Pixels) -> Pixels:
        planes = [
            cv2.warpAffine(cv2.LUT(plane, table), matrix, plane.shape[::-1], borderValue=(PADDING_VALUE,))
            for plane, table in zip(pixels.transpose(2, 0, 1), tables, strict=True)
        ]
        return np.array(planes, np.uint8).transpose(1, 2, 0)

    def transform_labels(labels: FrameLabels) -> FrameLabels:
        boxes: Boxes = np.concatenate(labels)
        corners = np.sort(boxes[:, 1:].reshape(-1, 2, 2) * scales + offsets, 1)
        visible_corners = corners.clip(0, _FRAME_SIZE)
        visible_areas, areas = (np.diff(part, axis=1).prod((1, 2)) for part in (visible_corners, corners))
        boxes[:, 1:] = visible_corners.reshape(-1, 4)
        is_label = (visible_areas > _MIN_VISIBLE_FRACTION * areas) & (np.arange(len(boxes)) < len(labels.boxes))
        return FrameLabels(boxes[is_label], boxes[~is_label & (visible_areas > 0)])

    pairs = [FramePair(*map(transform_frame, pair)) for pair in sample.pairs]
    return TrainingSample(pairs, list(map(transform_labels, sample.labels)))
