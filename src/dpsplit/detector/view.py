"""The constants of one camera that its pixel work needs. They come from the device's own configuration."""

import dataclasses
import functools

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import (
    FRAME_HEIGHT,
    FRAME_WIDTH,
    INPUT_SCALE,
    INPUT_SHAPE,
    Letterbox,
    Pixels,
    get_planes,
)

Rectangle = tuple[int, int, int, int]  # left, top, right and bottom in box coordinates; the last two are exclusive


@dataclasses.dataclass(frozen=True, kw_only=True, eq=False)
class CameraView:
    """No layer reads the pixels in `masks`. A `warp_secret` of None disables the warp, for an experiment's control."""

    fps: float
    warp_secret: bytes | None = dataclasses.field(repr=False)
    letterbox: Letterbox = Letterbox(FRAME_WIDTH, FRAME_HEIGHT)  # noqa: RUF009 (immutable)
    masks: tuple[Rectangle, ...] = ()

    @functools.cached_property
    def hidden_areas(self) -> list[tuple[slice, slice]]:
        """The rows and columns, in input pixels, of each mask and of the letterbox's padding."""
        left, top, right, bottom = self.letterbox.picture_box
        paddings = (
            (0, 0, FRAME_WIDTH, top),
            (0, bottom, FRAME_WIDTH, FRAME_HEIGHT),
            (0, 0, left, FRAME_HEIGHT),
            (right, 0, FRAME_WIDTH, FRAME_HEIGHT),
        )
        return _scale_rectangles(paddings) + self.mask_areas

    @property
    def mask_areas(self) -> list[tuple[slice, slice]]:
        """The rows and columns, in input pixels, of each mask."""
        return _scale_rectangles(self.masks)

    def find_visible_pixels(self) -> NDArray[np.bool_]:
        is_visible = np.ones(INPUT_SHAPE[:2], np.bool_)
        for area in self.hidden_areas:
            is_visible[area] = False
        return is_visible


def _scale_rectangles(rectangles: tuple[Rectangle, ...]) -> list[tuple[slice, slice]]:
    return [
        np.s_[top * INPUT_SCALE : bottom * INPUT_SCALE, left * INPUT_SCALE : right * INPUT_SCALE]
        for left, top, right, bottom in rectangles
        if left < right and top < bottom
    ]


def expand_frame(pixels: Pixels) -> Pixels:
    """Return a frame of `INPUT_SHAPE`. Each pixel of a frame of 256 x 192, such as a synthetic one, is repeated."""
    if pixels.dtype != np.uint8 or pixels.shape not in (INPUT_SHAPE, (FRAME_HEIGHT, FRAME_WIDTH, 3)):
        raise ValueError(
            f"a frame must be uint8 of shape {INPUT_SHAPE} or half that, got {pixels.dtype} {pixels.shape}"
        )
    if pixels.shape == INPUT_SHAPE:
        return pixels
    pixel_pairs = get_planes(pixels) * np.uint16(0x0101)
    return pixel_pairs.view(np.uint8).repeat(INPUT_SCALE, 1).transpose(1, 2, 0)
