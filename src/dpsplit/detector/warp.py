"""A camera's secret, permanent distortion of the network's input. journal/secret-warp.md has the measurements.

Another face moves a box by a fraction of a pixel. An observer who has every other pixel of the video could predict
that shift, and find it in the releases. Under a distortion that the observer does not know, the prediction is wrong by
more than the shift. A distortion that changed would average out, so it is a function of the secret alone.
"""

import hashlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE, PADDING_VALUE, Pixels
from dpsplit.detector.sampling import (
    MAX_SHIFT,
    CameraImage,
    FittedImage,
    PixelMap,
    SampleGrid,
    build_pixel_map,
    fit_image,
    resize_image,
)
from dpsplit.detector.sampling_kernels import BLOCK_SIZE
from dpsplit.detector.view import CameraView

# Standard deviations, and the lengths of the fields' Gaussian smoothing. Distances are in box coordinates.
SHIFT_DEVIATION, _SHIFT_LENGTH = 0.5, 4.0
GAIN_DEVIATION, _GAIN_LENGTH = 0.04, 0.5


class StackedFrame(NamedTuple):
    blocks: Pixels  # the network's image
    planes: Pixels  # its pixels at whole box coordinates, uint8[3, 192, 256]


class SecretWarp:
    """Each output pixel is one input pixel times a gain. None is a copy of a hidden pixel."""

    def __init__(self, view: CameraView) -> None:
        self._view = view
        self._pixel_maps: dict[tuple[SampleGrid, int], PixelMap] = {}
        self._blocks: dict[tuple[SampleGrid, int], Pixels] = {}

    def transform_frame(self, image: CameraImage, input_scale: int = INPUT_SCALE) -> Pixels:
        """Return the letterboxed, masked and distorted RGB frame. The operations do not depend on its values.

        It has `input_scale` pixels per box coordinate. A smaller frame is a subset of the pixels of `INPUT_SHAPE`.
        """
        image = fit_image(image, self._view.letterbox)
        return image.sample_planes(self._get_pixel_map(image.grid, input_scale)).transpose(1, 2, 0)

    def stack_frame(self, image: FittedImage, input_scale: int) -> StackedFrame:
        """Do `transform_frame` and `stack_blocks` in one pass. The next call overwrites the result's `blocks`."""
        key = (image.grid, input_scale)
        if key not in self._blocks:
            shape = (
                input_scale * FRAME_HEIGHT // BLOCK_SIZE,
                input_scale * FRAME_WIDTH // BLOCK_SIZE,
                3 * BLOCK_SIZE**2,
            )
            self._blocks[key] = np.full(shape, PADDING_VALUE, np.uint8)
        blocks = self._blocks[key]
        return StackedFrame(blocks, image.sample_planes(self._get_pixel_map(*key), input_scale, blocks))

    def mask_frame(self, image: CameraImage) -> Pixels:
        """Return the letterboxed and masked RGB frame of `INPUT_SHAPE`, without the distortion."""
        image = fit_image(image, self._view.letterbox)
        pixels = resize_image(image, self._view.letterbox)
        for area in self._view.mask_areas:
            pixels[image.grid.extend_mask(area)] = PADDING_VALUE
        return pixels

    def _get_pixel_map(self, grid: SampleGrid, input_scale: int) -> PixelMap:
        if (grid, input_scale) not in self._pixel_maps:
            self._pixel_maps[grid, input_scale] = self._build_pixel_map(grid, input_scale)
        return self._pixel_maps[grid, input_scale]

    def _build_pixel_map(self, grid: SampleGrid, input_scale: int) -> PixelMap:
        is_visible = self._view.find_visible_pixels()
        for area in self._view.mask_areas:
            is_visible[grid.extend_mask(area)] = False
        height, width = is_visible.shape
        subset = np.s_[:: INPUT_SCALE // input_scale, :: INPUT_SCALE // input_scale]
        rows, columns = (indexes[subset] for indexes in np.indices((height, width), np.int16))
        gains = is_visible[subset].astype(np.float32)
        secret = self._view.warp_secret
        if secret is None:
            return build_pixel_map(gains)
        shifted_rows = (rows + _derive_shifts(secret, "rows")[subset]).clip(0, height - 1)
        shifted_columns = (columns + _derive_shifts(secret, "columns")[subset]).clip(0, width - 1)
        is_shifted = is_visible[shifted_rows, shifted_columns]
        gains *= 1 + GAIN_DEVIATION * derive_field(secret, "gains", _GAIN_LENGTH)[subset]
        return build_pixel_map(gains, is_shifted * (shifted_rows - rows), is_shifted * (shifted_columns - columns))


def _derive_shifts(secret: bytes, name: str) -> NDArray[np.int16]:
    """MAX_SHIFT is seven deviations, which no camera's field reaches."""
    shifts = np.rint(SHIFT_DEVIATION * INPUT_SCALE * derive_field(secret, name, _SHIFT_LENGTH))
    return shifts.clip(-MAX_SHIFT, MAX_SHIFT).astype(np.int16)


def derive_field(secret: bytes, name: str, length: float) -> NDArray[np.float32]:
    """Return smooth noise of unit variance at each input pixel. It uses no generator that a library could change."""
    content = hashlib.shake_256(b"dpsplit/1/warp/%b/%b" % (name.encode(), secret)).digest(FRAME_HEIGHT * FRAME_WIDTH)
    noise = np.frombuffer(content, np.uint8).reshape(FRAME_HEIGHT, FRAME_WIDTH) - np.float32(127.5)
    for _ in range(2):
        offsets = (np.arange(len(noise) * INPUT_SCALE)[:, None] + 0.5) / INPUT_SCALE - 0.5 - np.arange(len(noise))
        kernels = np.exp(-0.5 * (offsets / length) ** 2) * (np.abs(offsets) < 4 * length)
        noise = ((kernels / np.linalg.norm(kernels, axis=1, keepdims=True)).astype(np.float32) @ noise).T
    return np.ascontiguousarray(noise / noise.std())
