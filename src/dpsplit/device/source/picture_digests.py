"""Digests of the decoder's output, which no container, color space or network changes."""

import functools
import hashlib
import math

import av
import numpy as np
from av.video.plane import VideoPlane
from numpy.typing import NDArray

_SPARSE_DIGEST_ROW_COUNT = 64


def compute_rows_digest(rows: NDArray[np.uint8]) -> bytes:
    return hashlib.sha256(rows.tobytes()).digest()


def compute_picture_digest(frame: av.VideoFrame) -> bytes:
    return compute_rows_digest(_read_rows(frame, 1))


def read_sparse_rows(frame: av.VideoFrame) -> NDArray[np.uint8]:
    return _read_rows(frame, math.ceil(frame.height / _SPARSE_DIGEST_ROW_COUNT))


def _read_rows(frame: av.VideoFrame, row_step: int) -> NDArray[np.uint8]:
    """Read the first plane, without the padding of its rows."""
    plane = VideoPlane(frame, 0)
    if plane.line_size < 0:  # a bottom-up bitmap
        return np.frombuffer(frame.to_ndarray(format="gray16le").tobytes(), np.uint8)
    shape = math.ceil(frame.height / row_step), frame.width * _count_pixel_bits(frame.format.name) // 8
    return np.ndarray(shape, np.uint8, plane, strides=(row_step * plane.line_size, 1))  # type: ignore[arg-type]


@functools.cache
def _count_pixel_bits(format_name: str) -> int:
    """Return the bits of one pixel in the first plane."""
    pixel_format = av.VideoFormat(format_name)
    if pixel_format.is_planar:
        return 8 * math.ceil(pixel_format.components[0].bits / 8)
    return pixel_format.padded_bits_per_pixel
