"""The input of one gradient."""

from collections.abc import Sequence
from typing import NamedTuple

from dpsplit.detector.frames import Boxes, Pixels


class FrameLabels(NamedTuple):
    """Rows of (class, x0, y0, x1, y1). An object in `ignore_regions` may be reported or not."""

    boxes: Boxes
    ignore_regions: Boxes


class FramePair(NamedTuple):
    """Two consecutive frames of `INPUT_SHAPE`. The first one shows the network what moves in the second."""

    previous_pixels: Pixels
    pixels: Pixels


class TrainingSample(NamedTuple):
    """Pairs of one camera, some seconds apart, and the labels of each pair's second frame."""

    pairs: Sequence[FramePair]
    labels: Sequence[FrameLabels]
