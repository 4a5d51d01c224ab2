"""The outputs of the network, as training and inference share them, and the box candidates that they encode."""

import functools

import numpy as np
from numba import types
from numpy.typing import NDArray

from dpsplit.detector.box_kernels import ROWS
from dpsplit.detector.compilation import Array, compile_kernel, describe_input
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, Boxes

# The network predicts on three grids, in this order and each row by row. Distances are in box coordinates.
LEVEL_STRIDES = (4, 8, 16)
LEVEL_SHAPES = tuple((FRAME_HEIGHT // stride, FRAME_WIDTH // stride) for stride in LEVEL_STRIDES)
# A position has two shifts and two log sizes, and then the class logits.
BOX_VALUE_COUNT = 4
# size = BASE_SIZE x stride x exp(LOG_SIZE_GAIN x output)
# shift = output x (BASE_SHIFT x stride + RELATIVE_SHIFT x size)
BASE_SIZE, LOG_SIZE_GAIN = 3.5, 0.35
BASE_SHIFT, RELATIVE_SHIFT = 0.3, 0.06

# The int8 graph's code ZERO_CODE + SIGNED_STEPS stands for MAX_LOGIT.
MAX_LOGIT, SIGNED_STEPS, ZERO_CODE = 6.0, 127, 128
_CODE_VALUES = ((np.arange(256) - ZERO_CODE) * MAX_LOGIT / SIGNED_STEPS).astype(np.float32)
_SCORES = 1 / (1 + np.exp(-_CODE_VALUES))
_SIZES = BASE_SIZE * np.exp(LOG_SIZE_GAIN * _CODE_VALUES.astype(np.float64))  # in strides


@functools.cache
def list_positions(top: int = 0, bottom: int = FRAME_HEIGHT) -> list[NDArray[np.float32]]:
    """Return the centre (x, y) and the stride of each position, for an input with the rows from `top` to `bottom`."""
    levels = []
    for stride in LEVEL_STRIDES:
        rows, columns = np.indices(((bottom - top) // stride, FRAME_WIDTH // stride)).reshape(2, -1)
        levels.append(stride * np.column_stack([columns + 0.5, top / stride + rows + 0.5, np.ones(len(rows))]))
    return [part.copy() for part in np.hsplit(np.concatenate(levels).astype(np.float32), [2])]


CENTERS, STRIDES = list_positions()


@compile_kernel(describe_input(types.uint8, 2), ROWS, ROWS, types.int64, types.float64, types.int64, is_short=True)
def _decode_codes(
    codes: Array, centers: Array, strides: Array, class_count: int, min_score: float, max_count: int
) -> Array:
    """A counting sort. Among equal scores, a higher class and then a later position come first."""
    min_code = 0
    while min_code < len(_SCORES) and _SCORES[min_code] < min_score:
        min_code += 1
    next_rows = np.zeros(len(_SCORES), np.int64)  # by code: first its count, and then the row of its next candidate
    positions = np.empty(len(codes), np.int32)  # those with a candidate
    position_count = 0
    for position in range(len(codes)):
        has_candidate = False
        for class_index in range(class_count):
            code = codes[position, np.uint64(BOX_VALUE_COUNT + class_index)]
            if code >= min_code:
                next_rows[code] += 1
                has_candidate = True
        positions[position_count] = position
        position_count += has_candidate
    total_count = 0
    for code in range(len(_SCORES) - 1, -1, -1):
        count = next_rows[code]
        next_rows[code] = total_count
        total_count += count
    candidates = np.empty((min(total_count, max_count), 6), np.float32)
    for class_index in range(class_count - 1, -1, -1):
        for position in positions[:position_count][::-1]:
            code = codes[position, BOX_VALUE_COUNT + class_index]
            if code < min_code or next_rows[code] >= max_count:
                continue
            row = next_rows[code]
            next_rows[code] += 1
            stride = strides[position, 0]
            for axis in range(2):
                size = stride * _SIZES[codes[position, 2 + axis]]
                shift = _CODE_VALUES[codes[position, axis]] * (BASE_SHIFT * stride + RELATIVE_SHIFT * size)
                candidates[row, axis] = centers[position, axis] + shift - size / 2
                candidates[row, 2 + axis] = centers[position, axis] + shift + size / 2
            candidates[row, 4] = _SCORES[code]
            candidates[row, 5] = class_index
    return candidates


def decode_candidates(
    codes: NDArray[np.uint8],
    *,
    class_count: int,
    min_score: float,
    max_count: int,
    rows: tuple[int, int] = (0, FRAME_HEIGHT),
) -> Boxes:
    """Return the best pairs of a position and a class in `codes` (positions, values), by descending score."""
    centers, strides = list_positions(*rows)
    if len(codes) != len(centers) or codes.shape[1] < BOX_VALUE_COUNT + class_count:
        raise ValueError(f"codes must have {len(centers)} rows and {class_count} class columns, got {codes.shape}")
    candidates: Boxes = _decode_codes(np.ascontiguousarray(codes), centers, strides, class_count, min_score, max_count)
    return candidates
