"""Digests of the decoder's output, which no container, color space or network changes."""

import hashlib
import math

import av
import numpy as np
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
    plane, pixel_format = frame.planes[0], frame.format
    bit_count = pixel_format.padded_bits_per_pixel
    if pixel_format.is_planar:
        bit_count = 8 * math.ceil(pixel_format.components[0].bits / 8)
    if plane.line_size < 0:  # a bottom-up bitmap
        return np.frombuffer(frame.to_ndarray(format="gray16le").tobytes(), np.uint8)
    rows = np.frombuffer(plane, np.uint8).reshape(-1, plane.line_size)  # type: ignore[call-overload]
    return rows[::row_step, : frame.width * bit_count // 8]
