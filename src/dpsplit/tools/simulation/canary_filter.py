"""A fast test that clears most datagrams of carrying the canary pixels.

Compiled code looks for everything from which `find_canary` starts: the common part of its patterns, a container's
signature and a run of text. `find_canary` decides on the few datagrams that have any of them.
"""

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.compilation import build_cached_compiler
from dpsplit.tools.audit import canary

_STRIDES = canary.PIXEL_STRIDES
_MATCH_LENGTH = canary.MATCH_LENGTH
_PATTERN_MASK = 2 ** len(canary.COMMON_PATTERN) - 1
_PATTERN_BITS = int("".join(map(str, canary.COMMON_PATTERN)), 2)
_MIN_TEXT_LENGTH = len(canary.MIN_TEXT_RUN)
_IS_TEXT = np.frombuffer(canary.TEXT_TABLE, np.uint8)
_SIGNATURES = tuple(int.from_bytes(signature) for signature in canary.CONTAINER_SIGNATURES)
_STARTS_SIGNATURE = np.isin(np.arange(256), [signature >> 8 for signature in _SIGNATURES])
_ZLIB_METHOD = 0x78
_THIRD_BYTES = (ord("N"), 0xFF, 8)  # of PNG, JPEG and gzip
_MIN_CONTAINER_BYTES = 6  # that `_may_decode` reads

_compile = build_cached_compiler(["tools/audit/canary.py", "scenes/canary_pixels.py"])


@_compile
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


@_compile
def is_suspect(message: NDArray[np.uint8]) -> bool:
    """Return True at least for every message in which `find_canary` finds the pixels."""
    size = len(message)
    if size < _MATCH_LENGTH:
        return False
    text_length = 0
    for position in range(size):
        value = message[position]
        text_length = (text_length + 1) * _IS_TEXT[value]
        if text_length >= _MIN_TEXT_LENGTH:
            return True
        has_signature = _STARTS_SIGNATURE[value] and position + 1 < size
        if has_signature and 256 * value + message[position + 1] in _SIGNATURES and _may_decode(message[position:]):
            return True
    for stride in _STRIDES:
        if size <= stride * (_MATCH_LENGTH - 1):
            break
        for first_position in range(stride):
            equal_bits = 0
            previous_value = message[first_position]
            for position in range(first_position + stride, size, stride):
                value = message[np.uint64(position)]  # an unsigned index needs no check for a negative one
                equal_bits = 2 * equal_bits + (value == previous_value)
                previous_value = value
                if equal_bits & _PATTERN_MASK == _PATTERN_BITS:
                    return True
    return False


def is_suspect_message(message: bytes) -> bool:
    return is_suspect(np.frombuffer(message, np.uint8))
