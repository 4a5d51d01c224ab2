"""Finds the canary pixels in plaintext.

The scan matches which neighbouring values are equal, not the values. It therefore holds for any number format, byte
order, channel order and per-channel normalisation. A match fixes at least 17 byte equalities, so uniformly random bytes
match with probability below 1e-39 per position.
"""

import base64
import functools
import io
import re
import zlib
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from dpsplit.scenes.canary_pixels import CANARY_BITS

# Bytes per pixel: 1, 3 or 4 interleaved channels of 1, 2, 4 or 8 bytes, and MessagePack lists of floats.
PIXEL_STRIDES = (1, 2, 3, 4, 5, 6, 8, 9, 12, 15, 16, 24, 27, 28, 32)
# The pattern is sought from every fourth pixel of its period, so any 47 pixels of a stripe have a match.
MATCH_LENGTH, _START_INDEXES = 44, range(0, 32, 4)
_WINDOWS = [np.roll(CANARY_BITS, -start)[:MATCH_LENGTH] for start in _START_INDEXES]
_EQUALITY_PATTERNS = [(bits[1:] == bits[:-1]).tobytes() for bits in _WINDOWS]
# Every pattern contains this one, so data without it needs no further search.
COMMON_PATTERN = _EQUALITY_PATTERNS[0][_START_INDEXES[-1] :]
_MAX_SHORT_SIZE_BYTES, _SIZE_STEP_BYTES = 1024, 32
_MAX_DECODED_SIZE_BYTES = 2**24
_MAX_NESTING_DEPTH = 3

CONTAINER_SIGNATURES = {
    b"\x89P": "png",
    b"\xff\xd8": "jpeg",
    b"\x1f\x8b": "gzip",
    **{bytes((0x78, level)): "zlib" for level in (0x01, 0x5E, 0x9C, 0xDA)},
}
_SIGNATURE_POSITIONS = {signature[index]: index + 1 for signature in CONTAINER_SIGNATURES for index in range(2)}
_SIGNATURE_TABLE = bytes(_SIGNATURE_POSITIONS.get(value, 0) for value in range(256))
TEXT_TABLE = bytes(32 <= value < 127 or value in b"\t\r\n" for value in range(256))
MIN_TEXT_RUN = b"\1" * 80
_BASE64_PATTERN = re.compile(rb"[A-Za-z0-9+/_\r\n-]{80,}")
_HEX_PATTERN = re.compile(rb"[0-9A-Fa-f]{128,}")
_NUMBER_PATTERN = re.compile(rb"-?[0-9][0-9.e+-]*")


def find_canary(data: bytes, depth: int = 0) -> str | None:
    """Return the encoding in which `data` contains the canary pixels, such as "base64, png, ...", or None."""
    if len(data) < MATCH_LENGTH:
        return None
    if stride := _find_pixel_stride(data):
        return f"array with a {stride}-byte pixel stride"
    if depth < _MAX_NESTING_DEPTH:
        for encoding, content in _decode_contents(data):
            if inner_encoding := find_canary(content, depth + 1):
                return f"{encoding}, {inner_encoding}"
    return None


def _find_pixel_stride(data: bytes) -> int | None:
    values = np.frombuffer(data, np.uint8)
    if len(values) <= _MAX_SHORT_SIZE_BYTES:  # one pass for all strides, since a simulation scans every datagram
        ordered = values.take(
            _build_stride_indexes(-(-len(values) // _SIZE_STEP_BYTES) * _SIZE_STEP_BYTES), mode="clip"
        )
        if COMMON_PATTERN not in (ordered[1:] == ordered[:-1]).tobytes():
            return None
    for stride in PIXEL_STRIDES:
        if len(values) <= stride * (MATCH_LENGTH - 1):
            break
        equal_bits = int.from_bytes(np.packbits(values[stride:] == values[:-stride], bitorder="little"), "little")
        has_pattern = functools.partial(_has_pattern, equal_bits, len(values), stride)
        if has_pattern(COMMON_PATTERN) and any(map(has_pattern, _EQUALITY_PATTERNS)):
            return stride
    return None


@functools.cache
def _build_stride_indexes(size_bytes: int) -> NDArray[np.intp]:
    """Return the concatenation of the index sequences `offset::stride`, for each stride at which the canary fits."""
    strides = [stride for stride in PIXEL_STRIDES if size_bytes > stride * (MATCH_LENGTH - 1)]
    return np.concatenate([np.arange(offset, size_bytes, stride) for stride in strides for offset in range(stride)])


def _has_pattern(equal_bits: int, size_bytes: int, stride: int, pattern: bytes) -> bool:
    """Match all offsets at once: bit i of `candidates` is set while `pattern` can still start at byte i."""
    candidates = (1 << size_bytes - stride * len(pattern)) - 1
    for is_equal in pattern:
        matches = candidates & equal_bits
        candidates = matches if is_equal else candidates ^ matches
        if not candidates:
            return False
        equal_bits >>= stride
    return True


def _decode_contents(data: bytes) -> Iterator[tuple[str, bytes]]:
    markers = data.translate(_SIGNATURE_TABLE)
    offset = -1
    while (offset := markers.find(b"\1\2", offset + 1)) >= 0:
        if container := CONTAINER_SIGNATURES.get(data[offset : offset + 2]):
            yield container, _decode_container(container, data, offset)
    is_text = data.translate(TEXT_TABLE)
    end = 0
    while (start := is_text.find(MIN_TEXT_RUN, end)) >= 0:
        end = is_text.find(0, start) % (len(data) + 1)
        yield from _decode_text(data[start:end])


def _decode_container(container: str, data: bytes, offset: int) -> bytes:
    """Return no bytes if the signature at `offset` is a coincidence."""
    try:
        if container in ("zlib", "gzip"):
            decompressor = zlib.decompressobj(zlib.MAX_WBITS | 32)  # 32 accepts both headers
            return decompressor.decompress(memoryview(data)[offset:], _MAX_DECODED_SIZE_BYTES)
        if not data.startswith((b"\x89PNG", b"\xff\xd8\xff"), offset):
            return b""
        with Image.open(io.BytesIO(data[offset:]), formats=[container.upper()]) as image:
            pixels = np.asarray(image.convert("L"))
    except (zlib.error, OSError, ValueError, Image.DecompressionBombError):
        return b""
    if container == "jpeg":  # lossy: restore the two levels
        corner = pixels[0, : len(CANARY_BITS)]
        return bytes(corner > corner.mean())
    return pixels.tobytes()


def _decode_text(text: bytes) -> Iterator[tuple[str, bytes]]:
    for run in _HEX_PATTERN.findall(text):
        for skip_count in range(2):
            digits = run[skip_count:]
            yield "hex", base64.b16decode(digits[: len(digits) // 2 * 2], casefold=True)
    for run in _BASE64_PATTERN.findall(text):
        for skip_count in range(4):
            digits = run.translate(None, b"\r\n")[skip_count:]
            yield "base64", base64.urlsafe_b64decode(digits + b"A" * (-len(digits) % 4))
    codes: dict[bytes, int] = {}
    yield "list of numbers", bytes(codes.setdefault(token, len(codes) % 256) for token in _NUMBER_PATTERN.findall(text))
