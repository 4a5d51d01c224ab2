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
from dpsplit.detector.view import CameraView, Rectangle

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
        # The maps by input scale. Grids that extend the masks alike share them.
        self._maps_by_masks: dict[tuple[Rectangle, ...], dict[int, PixelMap]] = {}
        self._maps_by_grid: dict[SampleGrid, dict[int, PixelMap]] = {}
        self._blocks: dict[tuple[int, int, int], Pixels] = {}

    def transform_frame(self, image: CameraImage, input_scale: int = INPUT_SCALE) -> Pixels:
        """Return the letterboxed, masked and distorted RGB frame. The operations do not depend on its values.

        It has `input_scale` pixels per box coordinate. A smaller frame is a subset of the pixels of `INPUT_SHAPE`.
        """
        image = fit_image(image, self._view.letterbox)
        return image.sample_planes(self._get_pixel_map(image.grid, input_scale)).transpose(1, 2, 0)

    def stack_frame(self, image: FittedImage, input_scale: int) -> StackedFrame:
        """Do `transform_frame` and `stack_blocks` in one pass. The next call overwrites the result's `blocks`."""
        pixel_map = self._get_pixel_map(image.grid, input_scale)
        key = (input_scale, pixel_map.top, len(pixel_map.gains))  # the kernel writes only these rows
        if key not in self._blocks:
            shape = (
                input_scale * FRAME_HEIGHT // BLOCK_SIZE,
                input_scale * FRAME_WIDTH // BLOCK_SIZE,
                3 * BLOCK_SIZE**2,
            )
            self._blocks[key] = np.full(shape, PADDING_VALUE, np.uint8)
        blocks = self._blocks[key]
        return StackedFrame(blocks, image.sample_planes(pixel_map, input_scale, blocks))

    def mask_frame(self, image: CameraImage) -> Pixels:
        """Return the letterboxed and masked RGB frame of `INPUT_SHAPE`, without the distortion."""
        image = fit_image(image, self._view.letterbox)
        pixels = resize_image(image, self._view.letterbox)
        for area in self._view.mask_areas:
            pixels[image.grid.extend_mask(area)] = PADDING_VALUE
        return pixels

    def _get_pixel_map(self, grid: SampleGrid, input_scale: int) -> PixelMap:
        if grid not in self._maps_by_grid:
            areas = map(grid.extend_mask, self._view.mask_areas)
            masks = tuple((columns.start, rows.start, columns.stop, rows.stop) for rows, columns in areas)
            if masks not in self._maps_by_masks:
                self._maps_by_masks[masks] = self._build_pixel_maps(masks)
            self._maps_by_grid[grid] = self._maps_by_masks[masks]
        return self._maps_by_grid[grid][input_scale]

    def _build_pixel_maps(self, masks: tuple[Rectangle, ...]) -> dict[int, PixelMap]:
        """Build every scale's map at once, since a board needs the smaller one when it has no time to spare."""
        is_visible = self._view.find_visible_pixels()
        for left, top, right, bottom in masks:
            is_visible[top:bottom, left:right] = False
        gains = is_visible.astype(np.float32)
        shifts = np.zeros((2, *gains.shape), np.int16)
        secret = self._view.warp_secret
        if secret is not None:
            own_positions = np.indices(gains.shape, np.int16)
            for axis, name in enumerate(("rows", "columns")):
                positions = (own_positions[axis] + _derive_shifts(secret, name)).clip(0, gains.shape[axis] - 1)
                shifts[axis] = positions - own_positions[axis]
            shifts *= is_visible[tuple(own_positions + shifts)]
            gains *= 1 + GAIN_DEVIATION * derive_field(secret, "gains", _GAIN_LENGTH)
        steps = [step for step in range(1, INPUT_SCALE + 1) if INPUT_SCALE % step == 0]
        return {
            INPUT_SCALE // step: build_pixel_map(gains[::step, ::step], *shifts[:, ::step, ::step]) for step in steps
        }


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
