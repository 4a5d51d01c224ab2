"""Which samples of a source each input pixel reads. Every caller's pixels, YUV or RGB, pass through here.

`fit_image` averages a plane that has several samples per input pixel. `FittedImage.sample_planes` then does the rest
of the resizing together with a `PixelMap`, which holds the warp and the masks.
"""

import functools
import math
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE, INPUT_SHAPE, Letterbox, Pixels
from dpsplit.detector.images import COEFFICIENT_BIT_COUNT, ColorSpace, PlanarImage
from dpsplit.detector.sampling_kernels import (
    BLOCK_SIZE,
    GAIN_BIT_COUNT,
    SHIFT_BIAS,
    average_blocks,
    sample_planes,
    sum_blocks,
)

Area: TypeAlias = tuple[slice, slice]  # rows and columns of the input

MAX_SHIFT = SHIFT_BIAS - 1
_NO_BLOCKS = np.empty((0, 0, 0), np.uint8)
_WHOLE_FRAME = Letterbox(FRAME_WIDTH, FRAME_HEIGHT)
_LETTERBOXED_SHAPES = (INPUT_SHAPE, (FRAME_HEIGHT, FRAME_WIDTH, 3))


class PixelMap(NamedTuple):
    """For each output pixel of the rows from `top` on: the shift to the input pixel that it copies, and a gain.

    The gain has `GAIN_BIT_COUNT` fractional bits, and 0 hides the pixel. The output's other rows are padding.
    """

    shifts: NDArray[np.uint8]
    gains: NDArray[np.uint8]
    top: int
    height: int


def build_pixel_map(gains: NDArray[np.float32], row_shifts: ArrayLike = 0, column_shifts: ArrayLike = 0) -> PixelMap:
    """Each argument has one value per output pixel. A shift is in input pixels, from -MAX_SHIFT to MAX_SHIFT."""
    visible_blocks = np.flatnonzero(gains.reshape(len(gains) // BLOCK_SIZE, -1).any(1))
    top = BLOCK_SIZE * int(visible_blocks.min(initial=len(gains)))
    bottom = BLOCK_SIZE * int(visible_blocks.max(initial=-1) + 1)
    shifts = np.broadcast_to(np.add(row_shifts, SHIFT_BIAS) << 4 | np.add(column_shifts, SHIFT_BIAS), gains.shape)
    gain_codes = np.rint(gains[top:bottom] * 2**GAIN_BIT_COUNT)
    return PixelMap(shifts[top:bottom].astype(np.uint8, "C"), gain_codes.astype(np.uint8, "C"), top, len(gains))


class _Axis:
    """The rows or the columns. The picture has `size` of the input's `input_size` pixels, from `start` on."""

    def __init__(self, plane_sizes: tuple[int, int], start: int, size: int, input_size: int) -> None:
        self._start = start
        self._size = size
        self._plane_sizes = plane_sizes
        # An input pixel is the mean of the largest whole number of samples that it spans, and each sample overlaps it.
        self.blocks = [_select_indexes(each, size * max(1, each // size)).reshape(size, -1) for each in plane_sizes]
        self._picture_indexes = (np.arange(input_size) - start).clip(0, size - 1)

    def list_sample_indexes(self, are_averaged: list[bool]) -> NDArray[np.intp]:
        """Return, by input pixel, its index into the first plane and into the other two."""
        indexes = [
            self._picture_indexes if is_averaged else blocks[self._picture_indexes, 0]
            for blocks, is_averaged in zip(self.blocks, are_averaged, strict=True)
        ]
        return np.column_stack(indexes)

    def extend_mask(self, mask: slice) -> slice:
        """Add the input pixels that read a chroma sample which covers a source pixel inside `mask`."""
        source_size, chroma_size = self._plane_sizes
        factor = math.ceil(source_size / chroma_size)
        first_pixel = math.ceil((mask.start - self._start) * source_size / self._size)
        end_pixel = (mask.stop - self._start) * source_size // self._size
        covered_ends = (self.blocks[1] + 1) * factor
        # At an odd size, one sample covers fewer pixels. In a mirrored view, it is the first one.
        covered_starts = covered_ends - factor - (chroma_size * factor - source_size)
        (indexes,) = ((covered_ends > first_pixel) & (covered_starts < end_pixel)).any(1).nonzero()
        indexes += self._start
        return slice(indexes.min(initial=mask.start), indexes.max(initial=mask.stop - 1) + 1)


class SampleGrid:
    """The geometry of one letterbox and one shape of planes."""

    def __init__(self, letterbox: Letterbox, shapes: tuple[tuple[int, int], tuple[int, int]], input_scale: int) -> None:
        left, top, right, bottom = (value * input_scale for value in letterbox.picture_box)
        heights, widths = zip(*shapes, strict=True)
        self.rows = _Axis(heights, top, bottom - top, FRAME_HEIGHT * input_scale)
        self.columns = _Axis(widths, left, right - left, FRAME_WIDTH * input_scale)
        self.are_averaged = [
            rows.shape[1] * columns.shape[1] > 1
            for rows, columns in zip(self.rows.blocks, self.columns.blocks, strict=True)
        ]
        self.row_indexes = self.rows.list_sample_indexes(self.are_averaged)
        self.column_indexes = self.columns.list_sample_indexes(self.are_averaged)

    def extend_mask(self, area: Area) -> Area:
        return self.rows.extend_mask(area[0]), self.columns.extend_mask(area[1])

    def average_plane(self, plane: Pixels, kind: int) -> Pixels:
        """`kind` is 0 for the first plane, and 1 for the others."""
        if not self.are_averaged[kind]:
            return plane
        rows = self.rows.blocks[kind]
        columns = self.columns.blocks[kind]
        is_rotated = abs(plane.strides[0]) < abs(plane.strides[1])  # the kernel is fast along the memory's rows
        means: Pixels = average_blocks(plane.T, columns, rows).T if is_rotated else average_blocks(plane, rows, columns)
        return means


_get_grid = functools.lru_cache(maxsize=32)(SampleGrid)


class FittedImage(NamedTuple):
    """An image whose `planes` have less than two samples per input pixel in each direction."""

    planes: tuple[Pixels, Pixels, Pixels]
    color_space: ColorSpace
    grid: SampleGrid

    def sample_planes(self, pixel_map: PixelMap, output_step: int = 1, blocks: Pixels = _NO_BLOCKS) -> Pixels:
        """Return uint8[3, rows, columns] of RGB. The parameters are those of `sampling_kernels.sample_planes`."""
        matrix = _get_matrix(self.color_space)
        arguments = (*self.planes, self.grid.row_indexes, self.grid.column_indexes, matrix, *pixel_map)
        planes: Pixels = sample_planes(*arguments, output_step, blocks)
        return planes

    def compute_thumbnail(self, area: Area, block_size: int) -> NDArray[np.float32]:
        """Return the mean luma, or the mean green of RGB, of each square of `block_size` input pixels in `area`."""
        index = int(self.color_space.green[1] > self.color_space.green[0])
        rows = self.grid.row_indexes[area[0], index].reshape(-1, block_size).copy()
        columns = self.grid.column_indexes[area[1], index].reshape(-1, block_size).copy()
        sums: NDArray[np.uint32] = sum_blocks(self.planes[index], rows, columns)
        return sums.astype(np.float32) * (self.color_space.green[index] / 2**COEFFICIENT_BIT_COUNT / block_size**2)


# A source's picture, or RGB that is letterboxed already, as uint8 of `INPUT_SHAPE` or of half that size.
CameraImage: TypeAlias = PlanarImage | Pixels | FittedImage


def fit_image(image: CameraImage, letterbox: Letterbox, input_scale: int = INPUT_SCALE) -> FittedImage:
    """Raise ValueError unless `image` is letterboxed already, or has the source size of `letterbox`."""
    if isinstance(image, FittedImage):
        return image
    if isinstance(image, np.ndarray):
        if image.dtype != np.uint8 or image.shape not in _LETTERBOXED_SHAPES:
            raise ValueError(
                f"a frame must be uint8 of shape {INPUT_SHAPE} or half that, got {image.dtype} {image.shape}"
            )
        image = PlanarImage.from_rgb(image)
        letterbox = _WHOLE_FRAME
    elif image.planes[0].shape != (letterbox.source_height, letterbox.source_width):
        raise ValueError(
            f"the first plane must have the shape {(letterbox.source_height, letterbox.source_width)}, "
            f"got {image.planes[0].shape}"
        )
    first, second, third = image.planes
    if second.strides != third.strides:
        second = second.copy()
        third = third.copy()
    grid = _get_grid(letterbox, (first.shape, second.shape), input_scale)
    planes = (grid.average_plane(first, 0), grid.average_plane(second, 1), grid.average_plane(third, 1))
    return FittedImage(planes, image.color_space, grid)


def resize_image(image: CameraImage, letterbox: Letterbox, input_scale: int = INPUT_SCALE) -> Pixels:
    """Return the letterboxed RGB frame of `image`, without a warp or masks."""
    pixel_map = _get_identity_map(letterbox.picture_box, input_scale)
    return fit_image(image, letterbox, input_scale).sample_planes(pixel_map).transpose(1, 2, 0)


@functools.lru_cache(maxsize=8)
def _get_identity_map(picture_box: tuple[int, int, int, int], input_scale: int) -> PixelMap:
    left, top, right, bottom = (value * input_scale for value in picture_box)
    gains = np.zeros((FRAME_HEIGHT * input_scale, FRAME_WIDTH * input_scale), np.float32)
    gains[top:bottom, left:right] = 1
    return build_pixel_map(gains)


@functools.cache
def _get_matrix(color_space: ColorSpace) -> NDArray[np.int32]:
    return np.array(color_space, np.int32)


def _select_indexes(source_size: int, size: int) -> NDArray[np.intp]:
    """Return the source pixel that contains the centre of each of `size` pixels."""
    return (2 * np.arange(size) + 1) * source_size // (2 * size)
