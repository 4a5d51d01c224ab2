"""A Numba type of four float32 lanes in one SIMD register. Arithmetic is by lane, and a number stands for four."""

import operator
from collections.abc import Callable
from typing import Any, Protocol

import numpy as np
from llvmlite import ir
from numba import extending, types

from dpsplit.counts.tracking.compilation import Array, compile_inline

LANE_COUNT = 4
_CACHE_LINE_BYTES = 64
_LLVM_TYPE = ir.VectorType(ir.FloatType(), LANE_COUNT)
_extending: Any = extending  # Numba's decorators have no annotations


class Vector(Protocol):
    def __add__(self, other: "Vector | float", /) -> "Vector": ...
    def __sub__(self, other: "Vector | float", /) -> "Vector": ...
    def __mul__(self, other: "Vector | float", /) -> "Vector": ...
    def __truediv__(self, other: "Vector | float", /) -> "Vector": ...
    def __rmul__(self, other: float, /) -> "Vector": ...
    def __rtruediv__(self, other: float, /) -> "Vector": ...
    def __getitem__(self, index: int, /) -> float: ...


class _VectorType(types.Type):
    """Numba's cache pickles this class by its name."""


_VECTOR = _VectorType("Vector")


@_extending.register_model(_VectorType)
class _VectorModel(extending.models.PrimitiveModel):
    def __init__(self, manager: Any, numba_type: Any) -> None:
        super().__init__(manager, numba_type, _LLVM_TYPE)


def _build_vector(context: Any, builder: Any, values: list[Any], value_types: list[Any]) -> Any:
    vector = ir.Constant(_LLVM_TYPE, ir.Undefined)
    for index, (value, value_type) in enumerate(zip(values, value_types, strict=True)):
        lane = context.cast(builder, value, value_type, types.float32)
        vector = builder.insert_element(vector, lane, ir.IntType(32)(index))
    return vector


def _get_address(context: Any, builder: Any, array: Any, array_type: Any) -> Any:
    return builder.bitcast(context.make_array(array_type)(context, builder, array).data, _LLVM_TYPE.as_pointer())


def _define_creation(_: Any, first: Any, second: Any, third: Any, fourth: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _build_vector(context, builder, arguments, signature.args)

    return _VECTOR(first, second, third, fourth), generate_code


def _define_load(_: Any, array: Any) -> Any:
    def generate_code(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return builder.load(_get_address(context, builder, arguments[0], array), align=4)

    return (_VECTOR(array), generate_code) if array.dtype == types.float32 and array.layout == "C" else None


def _define_store(_: Any, array: Any, vector: Any) -> Any:
    def generate_code(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        builder.store(arguments[1], _get_address(context, builder, arguments[0], array), align=4)

    return (types.void(array, vector), generate_code) if array.dtype == types.float32 and array.layout == "C" else None


def _define_prefetch(_: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], ir.IntType(8).as_pointer())
        operands = [pointer, *map(ir.IntType(32), (0, 2, 1))]  # for reading, into the second-level cache, of data
        function_type = ir.FunctionType(ir.VoidType(), [operand.type for operand in operands])
        builder.call(builder.module.declare_intrinsic("llvm.prefetch", [pointer.type], function_type), operands)

    return types.void(address), generate_code


def _define_operator(functions: tuple[Any, ...], instruction: str) -> None:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        operands = [
            value if kind == _VECTOR else _build_vector(context, builder, [value] * LANE_COUNT, [kind] * LANE_COUNT)
            for value, kind in zip(arguments, signature.args, strict=True)
        ]
        return getattr(builder, instruction)(*operands, flags=("contract",))

    for function in functions:
        _extending.type_callable(function)(lambda _: lambda left, right: _VECTOR if _VECTOR in (left, right) else None)
        for operand_types in ((_VectorType, _VectorType), (_VectorType, types.Number), (types.Number, _VectorType)):
            _extending.lower_builtin(function, *operand_types)(generate_code)


_define_operator((operator.add, operator.iadd), "fadd")
_define_operator((operator.sub, operator.isub), "fsub")
_define_operator((operator.mul, operator.imul), "fmul")
_define_operator((operator.truediv,), "fdiv")
_extending.type_callable(operator.getitem)(lambda _: lambda vector, _: types.float32 if vector == _VECTOR else None)
_extending.lower_builtin(operator.getitem, _VectorType, types.Integer)(
    lambda _context, builder, _signature, arguments: builder.extract_element(*arguments)
)

create_vector: Callable[[float, float, float, float], Vector] = _extending.intrinsic(_define_creation)
load_vector: Callable[[Array], Vector] = _extending.intrinsic(_define_load)
store_vector: Callable[[Array, Vector], None] = _extending.intrinsic(_define_store)
_prefetch_address: Callable[[int], None] = _extending.intrinsic(_define_prefetch)


@compile_inline
def prefetch_bytes(address: Any, size_bytes: int) -> None:
    """Start to load memory into the processor's cache. An invalid address is ignored."""
    for line_address in range(address & -_CACHE_LINE_BYTES, address + size_bytes, _CACHE_LINE_BYTES):
        _prefetch_address(line_address)


@compile_inline
def prefetch_rows(rows: Array, start: int, end: int) -> None:
    """Prefetch the adjacent records from `start` to `end`."""
    prefetch_bytes(np.int64(rows.ctypes.data) + start * rows.strides[0], (end - start) * rows.itemsize)


@compile_inline
def sum_lanes(vector: Vector) -> float:
    return (vector[0] + vector[2]) + (vector[1] + vector[3])
