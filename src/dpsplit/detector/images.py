"""A source's picture as the decoder or the caller provides it: three planes, and the matrix that converts them."""

import dataclasses
import functools
from typing import NamedTuple, Self

import numpy as np

from dpsplit.detector.frames import Pixels

# The fractional bits of a `ColorSpace`'s coefficients.
COEFFICIENT_BIT_COUNT = 14
# The luma weights of red and blue, by the matrix coefficients of ITU-T H.273, which are FFmpeg's `AVColorSpace`.
_LUMA_WEIGHTS = {1: (0.2126, 0.0722), 4: (0.3, 0.11), 7: (0.212, 0.087), 9: (0.2627, 0.0593), 10: (0.2627, 0.0593)}
# BT.601, which FFmpeg also assumes for an unspecified matrix.
_DEFAULT_LUMA_WEIGHTS = (0.299, 0.114)


class ColorSpace(NamedTuple):
    """For each of red, green and blue: the fixed-point coefficients of the three planes, and a constant term."""

    red: tuple[int, int, int, int]
    green: tuple[int, int, int, int]
    blue: tuple[int, int, int, int]


def _build_color_space(matrix: list[list[float]], zero_levels: tuple[int, int, int]) -> ColorSpace:
    rows = []
    for first, second, third in np.rint(np.multiply(matrix, 2**COEFFICIENT_BIT_COUNT)).astype(int).tolist():
        constant = 2 ** (COEFFICIENT_BIT_COUNT - 1) - int(np.dot((first, second, third), zero_levels))
        rows.append((first, second, third, constant))
    return ColorSpace(*rows)


RGB = _build_color_space([[1, 0, 0], [0, 1, 0], [0, 0, 1]], (0, 0, 0))


@functools.cache
def get_yuv_color_space(matrix_coefficients: int, is_full_range: bool) -> ColorSpace:
    """Return the conversion of 8-bit YUV. `matrix_coefficients` is a PyAV frame's `colorspace`."""
    red_weight, blue_weight = _LUMA_WEIGHTS.get(matrix_coefficients, _DEFAULT_LUMA_WEIGHTS)
    green_weight = 1 - red_weight - blue_weight
    luma_gain = 1 if is_full_range else 255 / 219
    chroma_gain = 2 if is_full_range else 255 / 112
    red_gain = chroma_gain * (1 - red_weight)
    blue_gain = chroma_gain * (1 - blue_weight)
    matrix = [
        [luma_gain, 0, red_gain],
        [luma_gain, -blue_gain * blue_weight / green_weight, -red_gain * red_weight / green_weight],
        [luma_gain, blue_gain, 0],
    ]
    return _build_color_space(matrix, (0 if is_full_range else 16, 128, 128))


@dataclasses.dataclass(frozen=True, slots=True, eq=False)
class PlanarImage:
    """An upright picture. `planes` are uint8[rows, columns] views with any strides, and are never written.

    The second and third plane have one shape. Each of their samples covers 1, 2 or 4 rows and columns of the first.
    """

    planes: tuple[Pixels, Pixels, Pixels]
    color_space: ColorSpace

    def __post_init__(self) -> None:
        _, second, third = self.planes
        if any(plane.dtype != np.uint8 or plane.ndim != 2 for plane in self.planes) or second.shape != third.shape:
            formats = ", ".join(f"{plane.dtype} {plane.shape}" for plane in self.planes)
            raise ValueError(f"planes must be 2-D uint8 arrays, the last two of one shape, got {formats}")

    @classmethod
    def from_rgb(cls, pixels: Pixels) -> Self:
        """Return a view of `pixels`, uint8[rows, columns, 3]."""
        return cls((pixels[..., 0], pixels[..., 1], pixels[..., 2]), RGB)
