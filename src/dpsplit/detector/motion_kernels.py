"""The background model's kernels. Frames are uint8[3, rows, columns], and all frames of one call have one shape.

Numba widens each integer result to 64 bits. The casts narrow it again, so that LLVM can use narrow vector lanes.
"""

import numpy as np
from numba import types
from numpy import int16, uint8, uint16

from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input
from dpsplit.detector.frames import PADDING_VALUE

FEATURE_COUNT = 4
# A gain code is a ratio of brightness times this.
UNIT_GAIN_CODE = 128
_MIN_GAIN = 0.25
_MAX_GAIN = 2
# The distance between the pixels from which the gain is estimated.
_GAIN_SAMPLE_STEP = 8
# A pixel has changed if it differs from the background by more than this, and from the previous frame by under half.
_CHANGE_THRESHOLD = 16
# A square of this side has changed if more than `_MAX_CHANGED_COUNT` of the pixels at every fourth position have.
_VIEW_BLOCK_SIZE = 32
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


@compile_kernel(_PLANES, _PLANES)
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
    """Return the planes of `BackgroundModel.compute_features`. `gain_code` scales `background`."""
    _, height, width = frame.shape
    features = np.empty((FEATURE_COUNT, height, width), uint8)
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
            features[0, row, column] = _compress_range(max(highest, int16(-lowest)))
            features[1, row, column] = _compress_range(min(int16(highest - lowest), int16(255)))
        for column in range(width):
            features[2, row, column] = _compress_range(max(steps[0, column], steps[1, column], steps[2, column]))
            features[3, row, column] = (differences[1, column] >> 1) + 128
    return features


@compile_kernel(_PLANES)
def measure_view_change(features: Array) -> float:
    """Return the fraction of the squares in which still pixels differ from the background, as they do after a shift."""
    _, height, width = features.shape
    block_count = changed_block_count = 0
    for top in range(0, height, _VIEW_BLOCK_SIZE):
        for left in range(0, width, _VIEW_BLOCK_SIZE):
            changed_count = 0
            for row in range(top, min(top + _VIEW_BLOCK_SIZE, height), 4):
                for column in range(left, min(left + _VIEW_BLOCK_SIZE, width), 4):
                    is_still = features[2, row, column] < _compress_range(_CHANGE_THRESHOLD // 2)
                    changed_count += is_still & (features[0, row, column] > _compress_range(_CHANGE_THRESHOLD))
            block_count += 1
            changed_block_count += changed_count > _MAX_CHANGED_COUNT
    return changed_block_count / block_count


@compile_kernel(describe_input(types.uint32, 3))
def stack_words(words: Array) -> Array:
    """Do the work of `stack_blocks`. Each word is four adjacent pixels."""
    plane_count, height, word_count = words.shape
    blocks = np.empty((height // 4, word_count, 4 * plane_count), np.uint32)
    for row in range(height // 4):
        for plane in range(plane_count):
            for column in range(word_count):
                for offset in range(4):
                    blocks[row, column, 4 * plane + offset] = words[plane, 4 * row + offset, column]
    return blocks
