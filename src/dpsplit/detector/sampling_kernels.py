"""The kernels that read a source's planes. No branch and no address depends on a pixel's value.

Numba widens each integer result to 64 bits. The casts narrow it again, so that LLVM can use narrow vector lanes.
"""

from typing import Any

import numpy as np
from numba import types
from numba.extending import intrinsic
from numpy import int32, uint8, uint16, uint32

from dpsplit.detector.compilation import Array, compile_inline, compile_kernel, describe_input
from dpsplit.detector.frames import PADDING_VALUE
from dpsplit.detector.images import COEFFICIENT_BIT_COUNT

# The fractional bits of a pixel's gain.
GAIN_BIT_COUNT = 7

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


@compile_kernel(
    _PLANE,
    _PLANE,
    _PLANE,
    describe_input(types.int64, 2),
    describe_input(types.int64, 2),
    describe_input(types.int32, 2),
    describe_input(types.uint16, 3),
    describe_input(types.uint8, 2),
    types.int64,
    types.int64,
)
def sample_planes(
    first: Array,
    second: Array,
    third: Array,
    source_rows: Array,
    source_columns: Array,
    matrix: Array,
    positions: Array,
    gains: Array,
    top: int,
    height: int,
) -> Array:
    """Resize, warp, convert to RGB, apply the gains and mask, in one pass. Return uint8[3, height, width].

    `positions` and `gains` cover the output's rows from `top` on, and the other rows are padding. A position is a row
    and a column of the letterboxed frame. `source_rows` and `source_columns` map those to the first plane and to the
    other two, which must have the same strides. A gain of 0 hides its pixel.
    """
    row_count, width = gains.shape
    row_offsets = np.empty(source_rows.shape, int32)
    column_offsets = np.empty(source_columns.shape, int32)
    for indexes, offsets, axis in ((source_rows, row_offsets, 0), (source_columns, column_offsets, 1)):
        for index in range(len(indexes)):
            offsets[index, 0] = indexes[index, 0] * first.strides[axis]
            offsets[index, 1] = indexes[index, 1] * second.strides[axis]
    output = np.empty((3, height, width), uint8)
    samples = np.empty((3, width), uint8)
    for row in range(height):
        if not top <= row < top + row_count:
            for plane in range(3):
                for column in range(width):
                    output[plane, row, column] = PADDING_VALUE
            continue
        for column in range(width):
            y = positions[row - top, column, 0]
            x = positions[row - top, column, 1]
            first_offset = row_offsets[y, 0] + column_offsets[x, 0]
            other_offset = row_offsets[y, 1] + column_offsets[x, 1]
            samples[0, column] = _load_sample(first, first_offset)
            samples[1, column] = _load_sample(second, other_offset)
            samples[2, column] = _load_sample(third, other_offset)
        for plane in range(3):
            _convert_row(samples, matrix[plane], gains[row - top], output[plane, row])
    return output
