"""A camera's secret, permanent distortion of the network's input. journal/secret-warp.md has the measurements.

Another face moves a box by a fraction of a pixel. An observer who has every other pixel of the video could predict
that shift, and find it in the releases. Under a distortion that the observer does not know, the prediction is wrong by
more than the shift. A distortion that changed would average out, so it is a function of the secret alone.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import (
    FRAME_HEIGHT,
    FRAME_WIDTH,
    INPUT_SCALE,
    INPUT_SHAPE,
    PADDING_VALUE,
    Pixels,
    get_planes,
)
from dpsplit.detector.view import CameraView, expand_frame

# Standard deviations, and the lengths of the fields' Gaussian smoothing. Distances are in box coordinates.
SHIFT_DEVIATION, _SHIFT_LENGTH = 0.5, 4.0
GAIN_DEVIATION, _GAIN_LENGTH = 0.04, 0.5
_GAIN_BIT_COUNT = 7


class SecretWarp:
    """Each output pixel is one input pixel times a gain. None is a copy of a hidden pixel."""

    def __init__(self, view: CameraView) -> None:
        self._view = view
        if view.warp_secret is None:
            return
        is_visible, (height, width, _) = view.find_visible_pixels(), INPUT_SHAPE
        top, row_count = view.letterbox.offset[1] * INPUT_SCALE, view.letterbox.content_size[1] * INPUT_SCALE
        self._span = slice(top * width, (top + row_count) * width)  # the rows between the paddings
        rows, columns = own_positions = np.indices((height, width))
        for name, positions in (("rows", rows), ("columns", columns)):
            field = derive_field(view.warp_secret, name, _SHIFT_LENGTH)
            positions += np.rint(SHIFT_DEVIATION * INPUT_SCALE * field).astype(np.intp)
        indexes = np.ravel_multi_index(tuple(own_positions), (height, width), "clip")
        is_shifted = is_visible & is_visible.take(indexes)
        self._indexes = np.where(is_shifted.ravel(), indexes.ravel(), np.arange(indexes.size))[self._span]
        gains = 1 + GAIN_DEVIATION * derive_field(view.warp_secret, "gains", _GAIN_LENGTH)
        self._gains = np.rint(gains * 2**_GAIN_BIT_COUNT).astype(np.uint16).ravel()[self._span]

    def transform_frame(self, pixels: Pixels) -> Pixels:
        """Return the masked and distorted frame, of `INPUT_SHAPE`. The operations do not depend on its values."""
        if self._view.warp_secret is None:
            return self._view.mask_frame(pixels)
        planes, products = np.empty((3, *INPUT_SHAPE[:2]), np.uint8), np.empty(len(self._gains), np.uint16)
        for source, plane in zip(get_planes(expand_frame(pixels)), planes.reshape(3, -1)[:, self._span], strict=True):
            products[:] = source.take(self._indexes, None, plane, "clip")
            products *= self._gains
            products += 1 << _GAIN_BIT_COUNT - 1
            products >>= _GAIN_BIT_COUNT
            plane[:] = products.clip(np.uint16(0), np.uint16(255), out=products)
        for area in self._view.hidden_areas:
            planes[:, *area] = PADDING_VALUE
        return planes.transpose(1, 2, 0)


def derive_field(secret: bytes, name: str, length: float) -> NDArray[np.float32]:
    """Return smooth noise of unit variance at each input pixel. It uses no generator that a library could change."""
    content = hashlib.shake_256(b"dpsplit/1/warp/%b/%b" % (name.encode(), secret)).digest(FRAME_HEIGHT * FRAME_WIDTH)
    noise = np.frombuffer(content, np.uint8).reshape(FRAME_HEIGHT, FRAME_WIDTH) - np.float32(127.5)
    for _ in range(2):
        offsets = (np.arange(len(noise) * INPUT_SCALE)[:, None] + 0.5) / INPUT_SCALE - 0.5 - np.arange(len(noise))
        kernels = np.exp(-0.5 * (offsets / length) ** 2) * (np.abs(offsets) < 4 * length)
        noise = ((kernels / np.linalg.norm(kernels, axis=1, keepdims=True)).astype(np.float32) @ noise).T
    return np.ascontiguousarray(noise / noise.std())
