"""The kernels that read a source's planes. No branch and no address depends on a pixel's value.

Numba widens each integer result to 64 bits. The casts narrow it again, so that LLVM can use narrow vector lanes.
"""

from typing import Any

import numpy as np
from numba import types
from numba.extending import intrinsic
from numpy import int32, uint8, uint16, uint32, uint64

from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input
from dpsplit.detector.frames import PADDING_VALUE
from dpsplit.detector.images import COEFFICIENT_BIT_COUNT

# The fractional bits of a pixel's gain.
GAIN_BIT_COUNT = 7
# A pixel's shifts in rows and in columns, each plus this, are the upper and the lower four bits of a byte.
SHIFT_BIAS = 8
# The network reads squares of this many rows and columns as one position.
BLOCK_SIZE = 4

_PLANE = describe_input(types.uint8, 2, is_contiguous=False)
_BLOCK_INDEXES = describe_input(types.int64, 2)


def _define_load(typing_context: Any, plane_type: Any, offset_type: Any) -> tuple[Any, Any]:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        plane = context.make_array(plane_type)(context, builder, arguments[0])
        return builder.load(builder.gep(plane.data, [arguments[1]]))

    return types.uint8(plane_type, types.int64), generate_code


# `_load_sample(plane, offset)` reads the byte at a signed `offset` from `plane[0, 0]`. Indexing a plane of any strides
# would multiply twice per sample, and prevent vectorization.
_load_sample: Any = intrinsic(_define_load)


@compile_inline
def _sum_block_row(plane: Array, rows: Array, columns: Array, column_sums: Array, sums: Array) -> None:
    column_sums[:] = 0
    row_stride, column_stride = plane.strides
    for row in rows:
        start = row * row_stride
        if column_stride == 1:
            for column in range(len(column_sums)):
                column_sums[column] += _load_sample(plane, start + column)
        else:
            for column in range(len(column_sums)):
                column_sums[column] += _load_sample(plane, start + column * column_stride)
    sums[:] = 0
    for offset in range(columns.shape[1]):
        for index in range(len(sums)):
            sums[index] += column_sums[uint32(columns[index, offset])]


@compile_kernel(_PLANE, _BLOCK_INDEXES, _BLOCK_INDEXES)
def sum_blocks(plane: Array, rows: Array, columns: Array) -> Array:
    """Return, for each row of `rows` and of `columns`, the sum of the samples of `plane` at those indexes."""
    sums = np.empty((len(rows), len(columns)), uint32)
    column_sums = np.empty(plane.shape[1], uint32)
    for index in range(len(rows)):
        _sum_block_row(plane, rows[index], columns, column_sums, sums[index])
    return sums


@compile_kernel(_PLANE, _BLOCK_INDEXES, _BLOCK_INDEXES)
def average_blocks(plane: Array, rows: Array, columns: Array) -> Array:
    """Return the rounded means of the blocks of `sum_blocks`."""
    means = np.empty((len(rows), len(columns)), uint8)
    column_sums = np.empty(plane.shape[1], uint32)
    sums = np.empty(len(columns), uint32)
    sample_count = rows.shape[1] * columns.shape[1]
    bias = np.float32(sample_count // 2 + 0.5)
    factor = np.float32(1 / sample_count)
    for index in range(len(rows)):
        _sum_block_row(plane, rows[index], columns, column_sums, sums)
        for column in range(len(sums)):
            means[index, column] = int32((np.float32(int32(sums[column])) + bias) * factor)
    return means


@compile_inline
def _convert_row(samples: Array, coefficients: Array, gains: Array, output: Array) -> None:
    first, second, third, constant = coefficients[0], coefficients[1], coefficients[2], coefficients[3]
    for column in range(len(output)):
        total = int32(int32(first * samples[0, column]) + int32(second * samples[1, column]))
        total = int32(total + int32(int32(third * samples[2, column]) + constant))
        level = uint16(min(max(int32(total >> COEFFICIENT_BIT_COUNT), int32(0)), int32(255)))
        product = uint16(uint16(level * uint16(gains[column])) + uint16(1 << GAIN_BIT_COUNT - 1))
        value = uint8(min(uint16(product >> GAIN_BIT_COUNT), uint16(255)))
        output[column] = value if gains[column] else uint8(PADDING_VALUE)


@compile_inline
def _list_offsets(indexes: Array, first_stride: int, other_stride: int) -> Array:
    """Return the byte offsets of `indexes`, from index -SHIFT_BIAS on. The chroma's is in the upper half of each."""
    offsets = np.zeros(len(indexes) + 2 * SHIFT_BIAS, np.int64)
    for index in range(len(indexes)):
        offsets[SHIFT_BIAS + index] = indexes[index, 0] * first_stride + (indexes[index, 1] * other_stride << 32)
    return offsets


@compile_inline
def _copy_columns(source: Array, step: int, output: Array) -> None:
    for column in range(len(output)):
        output[column] = source[uint64(step * column)]


@compile_inline
def stack_rows(rows: Array, blocks: Array) -> None:
    """Rearrange uint8[planes, 4, columns] to uint8[columns / 4, 16 x planes]."""
    words = rows.view(uint32)
    output = blocks.view(uint32)
    for plane in range(len(words)):
        for column in range(words.shape[2]):
            for row in range(BLOCK_SIZE):
                output[column, BLOCK_SIZE * plane + row] = words[plane, row, column]


@compile_kernel(
    _PLANE,
    _PLANE,
    _PLANE,
    describe_input(types.int64, 2),
    describe_input(types.int64, 2),
    describe_input(types.int32, 2),
    describe_input(types.uint8, 2),
    describe_input(types.uint8, 2),
    types.int64,
    types.int64,
    types.int64,
    types.uint8[:, :, ::1],
)
def sample_planes(
    first: Array,
    second: Array,
    third: Array,
    source_rows: Array,
    source_columns: Array,
    matrix: Array,
    shifts: Array,
    gains: Array,
    top: int,
    height: int,
    output_step: int,
    blocks: Array,
) -> Array:
    """Resize, warp, convert to RGB, apply the gains, mask and stack, in one pass.

    `source_rows` and `source_columns` map the letterboxed frame to the first plane and to the other two, which must
    have the same strides. `shifts`, `gains`, `top` and `height` are a `PixelMap`. Return the planes at every
    `output_step`-th row and column. Unless `blocks` is empty, also write all pixels there, except the padding's rows.
    """
    row_count, width = gains.shape
    step = len(source_columns) // width
    row_offsets = _list_offsets(source_rows, first.strides[0], second.strides[0])
    column_offsets = _list_offsets(source_columns, first.strides[1], second.strides[1])
    output = np.empty((3, height // output_step, width // output_step), uint8)
    samples = np.empty((3, width), uint8)
    colors = np.empty((3, BLOCK_SIZE, width), uint8)
    for row in range(height):
        if top <= row < top + row_count:
            for column in range(width):
                shift = shifts[row - top, column]
                offset = row_offsets[uint64(step * row + (shift >> 4))]
                offset += column_offsets[uint64(step * column + (shift & 15))]
                other_offset = offset + 2**31 >> 32  # a negative lower half has borrowed from the upper one
                samples[0, column] = _load_sample(first, int32(offset))
                samples[1, column] = _load_sample(second, other_offset)
                samples[2, column] = _load_sample(third, other_offset)
            for plane in range(3):
                _convert_row(samples, matrix[plane], gains[row - top], colors[plane, row % BLOCK_SIZE])
            if len(blocks) and row % BLOCK_SIZE == BLOCK_SIZE - 1:
                stack_rows(colors, blocks[row // BLOCK_SIZE])
        else:
            for plane in range(3):
                for column in range(width):
                    colors[plane, row % BLOCK_SIZE, column] = PADDING_VALUE
        for plane in range(3 if row % output_step == 0 else 0):
            if output_step == 2:  # A constant step vectorizes.
                _copy_columns(colors[plane, row % BLOCK_SIZE], 2, output[plane, row // 2])
            else:
                _copy_columns(colors[plane, row % BLOCK_SIZE], output_step, output[plane, row // output_step])
    return output
