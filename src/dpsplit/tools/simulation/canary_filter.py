"""A fast test that clears most datagrams of carrying the canary pixels.

Compiled code looks for everything from which `find_canary` starts: the common part of its patterns, a container's
signature and a run of text. `find_canary` decides on the few datagrams that have any of them.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numpy.typing import NDArray

from dpsplit.common.compilation import build_cached_compiler, build_inline_compiler
from dpsplit.tools.audit import canary
from dpsplit.tools.simulation.compiled_objects import INTEGER, define_intrinsic

_STRIDES = canary.PIXEL_STRIDES
_MATCH_LENGTH = canary.MATCH_LENGTH
_PATTERN = np.frombuffer(canary.COMMON_PATTERN, np.uint8)
_LANE_COUNT = 16
_MIN_TEXT_LENGTH = len(canary.MIN_TEXT_RUN)
_IS_TEXT = np.frombuffer(canary.TEXT_TABLE, np.uint8)
# Each signature's byte, in every lane.
_FIRST_BYTES = np.repeat([np.uint8(signature[0]) for signature in canary.CONTAINER_SIGNATURES], _LANE_COUNT)
_SECOND_BYTES = np.repeat([np.uint8(signature[1]) for signature in canary.CONTAINER_SIGNATURES], _LANE_COUNT)
_ZLIB_METHOD = 0x78
_THIRD_BYTES = (ord("N"), 0xFF, 8)  # of PNG, JPEG and gzip
_MIN_CONTAINER_BYTES = 6  # that `_may_decode` reads

_compile = build_cached_compiler(["tools/audit/canary.py", "scenes/canary_pixels.py"], _nrt=False)
_compile_inline = build_inline_compiler(_nrt=False)


@_compile_inline
def _may_decode(content: NDArray[np.uint8]) -> bool:
    """Take bytes that start with a container's signature. Return False only if its decoder rejects the next ones.

    Without this, a sequence number or a spend that equals a signature would make a whole fleet's datagrams suspect.
    """
    if len(content) < _MIN_CONTAINER_BYTES:
        return True
    if content[0] != _ZLIB_METHOD:
        return content[2] in _THIRD_BYTES
    block_type = content[2] >> 1 & 3  # RFC 1951: 0 is stored, after its length and that length's complement
    return bool(content[3] ^ content[5] == 255 if block_type == 0 else block_type != 3)


@define_intrinsic
def _compare_bytes(context: Any, first: Any, first_start: Any, second: Any, second_start: Any) -> Any:
    """Return an integer whose bit i is set if byte i from each start is equal, for `_LANE_COUNT` bytes."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        lanes = []
        for index in (0, 2):
            data = context.make_array(signature.args[index])(context, builder, arguments[index]).data
            pointer_type = ir.VectorType(ir.IntType(8), _LANE_COUNT).as_pointer()
            lanes.append(
                builder.load(builder.bitcast(builder.gep(data, [arguments[index + 1]]), pointer_type), align=1)
            )
        return builder.zext(builder.bitcast(builder.icmp_unsigned("==", *lanes), ir.IntType(_LANE_COUNT)), INTEGER)

    return types.int64(first, types.int64, second, types.int64), generate_code


@_compile_inline
def _has_text(message: NDArray[np.uint8]) -> bool:
    """Each run of text is read from its end, so one other byte excludes `_MIN_TEXT_LENGTH` starts."""
    start = 0
    while start + _MIN_TEXT_LENGTH <= len(message):
        position = start + _MIN_TEXT_LENGTH - 1
        while _IS_TEXT[message[position]]:
            if position == start:
                return True
            position -= 1
        start = position + 1
    return False


@_compile_inline
def _has_container(message: NDArray[np.uint8]) -> bool:
    start_count = len(message) - 1
    for block_start in range(0, start_count, _LANE_COUNT):
        start = min(block_start, start_count - _LANE_COUNT)
        matches = 0
        for offset in range(0, len(_FIRST_BYTES), _LANE_COUNT):
            first_matches = _compare_bytes(message, start, _FIRST_BYTES, offset)
            matches |= first_matches & _compare_bytes(message, start + 1, _SECOND_BYTES, offset)
        for lane in range(_LANE_COUNT if matches else 0):
            if matches >> lane & 1 and _may_decode(message[start + lane :]):
                return True
    return False


@_compile_inline
def _has_pattern(message: NDArray[np.uint8], stride: int) -> bool:
    start_count = len(message) - stride * len(_PATTERN)
    for block_start in range(0, start_count, _LANE_COUNT):
        position = min(block_start, start_count - _LANE_COUNT)
        matches = -1
        for is_equal in _PATTERN:
            equal_bits = _compare_bytes(message, position, message, position + stride)
            matches &= equal_bits if is_equal else ~equal_bits
            position += stride
        if matches:
            return True
    return False


@_compile
def is_suspect(message: NDArray[np.uint8]) -> bool:
    """Return True at least for every message in which `find_canary` finds the pixels."""
    size = len(message)
    if size < _MATCH_LENGTH:  # any longer one has a whole block of starts for each search
        return False
    for stride in _STRIDES:
        if size <= stride * (_MATCH_LENGTH - 1):
            break
        if _has_pattern(message, stride):
            return True
    return _has_text(message) or _has_container(message)


def is_suspect_message(message: bytes) -> bool:
    return is_suspect(np.frombuffer(message, np.uint8))
