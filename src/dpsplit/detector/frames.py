"""The detector's input format: frame size, labelled clips, and letterboxing of images of any size."""

import functools
import io
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from dpsplit.privacy.cell_grid import FRAME_HEIGHT as FRAME_HEIGHT
from dpsplit.privacy.cell_grid import FRAME_WIDTH as FRAME_WIDTH

# FRAME_WIDTH x FRAME_HEIGHT is the coordinate system of all boxes. The network's input has this many pixels per unit.
INPUT_SCALE = 2
INPUT_SHAPE = (FRAME_HEIGHT * INPUT_SCALE, FRAME_WIDTH * INPUT_SCALE, 3)
FRAME_RATE_HZ = 15
PADDING_VALUE = 114

Pixels: TypeAlias = NDArray[np.uint8]
Boxes: TypeAlias = NDArray[np.float32]


@dataclass(frozen=True)
class Clip:
    """Consecutive frames of one synthetic camera.

    `frames` is uint8[T, 192, 256, 3] RGB. `labels` and `ignore_regions` hold one float32[n, 5] array per frame, with
    rows (class, x0, y0, x1, y1). A detection inside an ignore region of its class counts as neither true nor false.
    """

    frames: Pixels
    labels: list[Boxes]
    ignore_regions: list[Boxes]


class LabelledFrame(NamedTuple):
    """One frame, with boxes as in `Clip`."""

    pixels: Pixels
    labels: Boxes
    ignore_regions: Boxes


@dataclass(frozen=True)
class Letterbox:
    """Maps a source image to the detector input: scaled to fit, centred, and padded with gray.

    `pixel_aspect_ratio` is the displayed width of a source pixel divided by its height.
    """

    source_width: int
    source_height: int
    pixel_aspect_ratio: float = 1.0

    @property
    def scale(self) -> float:
        """Input rows per source row."""
        return min(FRAME_WIDTH / (self.source_width * self.pixel_aspect_ratio), FRAME_HEIGHT / self.source_height)

    @functools.cached_property
    def content_size(self) -> tuple[int, int]:
        """(width, height) of the scaled image, in input pixels."""
        width = self.source_width * self.pixel_aspect_ratio * self.scale
        return max(1, round(width)), max(1, round(self.source_height * self.scale))

    @functools.cached_property
    def offset(self) -> tuple[int, int]:
        """(x, y) of the scaled image's top left corner, in input pixels."""
        width, height = self.content_size
        return (FRAME_WIDTH - width) // 2, (FRAME_HEIGHT - height) // 2

    @property
    def picture_box(self) -> tuple[int, int, int, int]:
        """(x0, y0, x1, y1) of the scaled image, in input pixels."""
        (left, top), (width, height) = self.offset, self.content_size
        return left, top, left + width, top + height

    def resize_image(self, image: Pixels | Image.Image, input_scale: int = 1) -> Pixels:
        """Return the input frame of an RGB `image`. An input pixel reads only source pixels that overlap it."""
        from dpsplit.detector import images, sampling  # Servers use this class too, and need no Numba.

        return sampling.resize_image(images.PlanarImage.from_rgb(np.asarray(image)), self, input_scale)

    def map_boxes_to_input(self, boxes: Boxes) -> Boxes:
        """Convert [n, 4] rows (x0, y0, x1, y1) from source pixels to input pixels, clipped to the image."""
        source_size = (self.source_width, self.source_height) * 2
        fractions = np.clip(boxes / source_size, 0, 1)
        return (fractions * (self.content_size * 2) + self.offset * 2).astype(np.float32)

    def map_labels_to_input(self, labels: Boxes) -> Boxes:
        """Convert rows of (class, x0, y0, x1, y1) from fractions of the image to input pixels."""
        source_boxes = labels[:, 1:] * np.array((self.source_width, self.source_height) * 2, np.float32)
        return np.concatenate([labels[:, :1], self.map_boxes_to_input(source_boxes)], axis=1)

    def map_box_to_source(self, box: Sequence[float]) -> list[float]:
        """Convert (x0, y0, x1, y1) from input pixels to source pixels, clipped to the image."""
        left, top = self.offset
        width, height = self.content_size
        x0, y0, x1, y1 = box
        x0 = (x0 - left) / width
        y0 = (y0 - top) / height
        x1 = (x1 - left) / width
        y1 = (y1 - top) / height
        return [  # `min` and `max` would take three times as long, for each box of each result
            (0 if not x0 > 0 else x0 if x0 < 1 else 1) * self.source_width,
            (0 if not y0 > 0 else y0 if y0 < 1 else 1) * self.source_height,
            (0 if not x1 > 0 else x1 if x1 < 1 else 1) * self.source_width,
            (0 if not y1 > 0 else y1 if y1 < 1 else 1) * self.source_height,
        ]


def get_planes(pixels: Pixels) -> Pixels:
    """Return contiguous uint8[3, rows, columns]. A camera's frames are views of such planes, and are not copied."""
    return np.ascontiguousarray(pixels.transpose(2, 0, 1))


def encode_png(image: Pixels) -> bytes:
    buffer = io.BytesIO()
    Image.fromarray(image).save(buffer, "PNG", compress_level=3)
    return buffer.getvalue()
