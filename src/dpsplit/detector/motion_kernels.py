"""The background model's kernels. Frames are uint8[3, rows, columns], and all frames of one call have one shape.

Numba widens each integer result to 64 bits. The casts narrow it again, so that LLVM can use narrow vector lanes.
"""

import numpy as np
from numba import types
from numpy import int16, uint8, uint16

from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input
from dpsplit.detector.frames import PADDING_VALUE
from dpsplit.detector.sampling_kernels import BLOCK_SIZE, stack_rows

FEATURE_COUNT = 4
# A gain code is a ratio of brightness times this.
UNIT_GAIN_CODE = 128
_MIN_GAIN = 0.25
_MAX_GAIN = 2
# The distance between the pixels from which the gain is estimated.
_GAIN_SAMPLE_STEP = 8
# A pixel has changed if it differs from the background by more than this, and from the previous frame by under half.
_CHANGE_THRESHOLD = 16
# A square of this many blocks a side has changed if the first pixels of more than `_MAX_CHANGED_COUNT` blocks have.
_SQUARE_SIZE = 8
_MAX_CHANGED_COUNT = 4

_PLANES = describe_input(types.uint8, 3)


@compile_inline
def _scale_value(value: int, gain_code: int) -> uint16:
    product = uint16(uint16(value * uint16(gain_code)) + uint16(UNIT_GAIN_CODE // 2))
    return min(uint16(product // uint16(UNIT_GAIN_CODE)), uint16(255))


@compile_inline
def _compress_range(magnitude: Array) -> uint8:
    """Map 0, 32 and 127 or more to 0, 160 and 255, linearly in between."""
    return uint8(min(uint8(magnitude), uint8(127)) + uint8(uint8(4) * min(uint8(magnitude), uint8(32))))


@compile_kernel(describe_input(types.uint8, 1), types.int64)
def scale_values(values: Array, gain_code: int) -> Array:
    products = np.empty(len(values), uint8)
    for index in range(len(values)):
        products[index] = _scale_value(values[index], gain_code)
    return products


@compile_kernel(_PLANES, _PLANES, is_short=True)
def estimate_gain_code(frame: Array, background: Array) -> int:
    """Return the median ratio of the green of `frame` to that of `background`, without padding and masks."""
    counts = np.zeros(_MAX_GAIN * UNIT_GAIN_CODE + 1, np.int32)
    total_count = 0
    for row in range(_GAIN_SAMPLE_STEP // 2, frame.shape[1], _GAIN_SAMPLE_STEP):
        for column in range(_GAIN_SAMPLE_STEP // 2, frame.shape[2], _GAIN_SAMPLE_STEP):
            is_visible = frame[1, row, column] != PADDING_VALUE
            ratio = (frame[1, row, column] + 1.0) / (background[1, row, column] + 1.0)
            counts[int(np.rint(UNIT_GAIN_CODE * min(max(ratio, _MIN_GAIN), _MAX_GAIN)))] += is_visible
            total_count += is_visible
    cumulative_count = gain_code = 0
    for count in counts:
        cumulative_count += int(count)
        gain_code += cumulative_count <= total_count // 2
    return gain_code if total_count else UNIT_GAIN_CODE


@compile_kernel(_PLANES, _PLANES, _PLANES, types.int64)
def compute_motion(frame: Array, previous_frame: Array, background: Array, gain_code: int) -> Array:
    """Return the stacked planes of `BackgroundModel.compute_features`. `gain_code` scales `background`."""
    _, height, width = frame.shape
    blocks = np.empty((height // BLOCK_SIZE, width // BLOCK_SIZE, FEATURE_COUNT * BLOCK_SIZE**2), uint8)
    features = np.empty((FEATURE_COUNT, BLOCK_SIZE, width), uint8)
    differences = np.empty((3, width), int16)
    steps = np.empty((3, width), uint8)
    for row in range(height):
        for plane in range(3):
            for column in range(width):
                value = frame[plane, row, column]
                previous_value = previous_frame[plane, row, column]
                differences[plane, column] = value - int16(_scale_value(background[plane, row, column], gain_code))
                steps[plane, column] = max(value, previous_value) - min(value, previous_value)
        for column in range(width):
            highest = max(differences[0, column], differences[1, column], differences[2, column])
            lowest = min(differences[0, column], differences[1, column], differences[2, column])
            features[0, row % BLOCK_SIZE, column] = _compress_range(max(highest, int16(-lowest)))
            features[1, row % BLOCK_SIZE, column] = _compress_range(min(int16(highest - lowest), int16(255)))
        for column in range(width):
            features[2, row % BLOCK_SIZE, column] = _compress_range(
                max(steps[0, column], steps[1, column], steps[2, column])
            )
            features[3, row % BLOCK_SIZE, column] = (differences[1, column] >> 1) + 128
        if row % BLOCK_SIZE == BLOCK_SIZE - 1:
            stack_rows(features, blocks[row // BLOCK_SIZE])
    return blocks


@compile_kernel(_PLANES, is_short=True)
def measure_view_change(blocks: Array) -> float:
    """Return the fraction of the squares in which still pixels differ from the background, as they do after a shift."""
    height, width, _ = blocks.shape
    square_count = changed_square_count = 0
    for top in range(0, height, _SQUARE_SIZE):
        for left in range(0, width, _SQUARE_SIZE):
            changed_count = 0
            for row in range(top, min(top + _SQUARE_SIZE, height)):
                for column in range(left, min(left + _SQUARE_SIZE, width)):
                    is_still = blocks[row, column, 2 * BLOCK_SIZE**2] < _compress_range(_CHANGE_THRESHOLD // 2)
                    changed_count += is_still & (blocks[row, column, 0] > _compress_range(_CHANGE_THRESHOLD))
            square_count += 1
            changed_square_count += changed_count > _MAX_CHANGED_COUNT
    return changed_square_count / square_count


@compile_kernel(_PLANES)
def find_medians(samples: Array) -> Array:
    """Return the median along the first axis, by a partial selection sort of whole rows, which has no branches."""
    sample_count, height, width = samples.shape
    medians = np.empty((height, width), uint8)
    rows = np.empty((sample_count, width), uint8)
    for row in range(height):
        for index in range(sample_count):
            for column in range(width):
                rows[index, column] = samples[index, row, column]
        for end in range(sample_count - 1, sample_count // 2 - 1, -1):
            for index in range(end):
                for column in range(width):
                    lowest = min(rows[index, column], rows[end, column])
                    rows[end, column] = max(rows[index, column], rows[end, column])
                    rows[index, column] = lowest
        for column in range(width):
            medians[row, column] = rows[sample_count // 2, column]
    return medians
