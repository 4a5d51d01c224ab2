"""The difference between two model files, which is their XOR, compressed."""

import zlib

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import MAX_MODEL_BYTES
from dpsplit.detector.model import COEFFICIENTS_NAME, Model, parse_header


def estimate_delta_size(model: Model) -> int:
    """Return the bytes that a round changes."""
    return model.weights.get(COEFFICIENTS_NAME, np.empty(0)).nbytes


def encode_delta(base_content: bytes, content: bytes) -> bytes:
    return zlib.compress(_compute_xor(base_content, content))


def apply_delta(base_content: bytes, delta: bytes) -> bytes:
    """Return the content that `delta` encodes, whose digest the caller verifies."""
    try:
        difference = zlib.decompressobj().decompress(delta, max_length=MAX_MODEL_BYTES)
        return _compute_xor(base_content, difference)
    except (zlib.error, InvalidInputError) as error:
        raise InvalidInputError(f"the model delta is damaged: {error}") from error


def _compute_xor(base_content: bytes, content: bytes) -> bytes:
    """In files of different sizes, only tensors of one name and size are combined, and other bytes are copied."""
    base, result = np.frombuffer(base_content, np.uint8), np.frombuffer(content, np.uint8).copy()
    if len(base) == len(result):
        result ^= base
        return result.tobytes()
    base_entries = parse_header(base_content)[0]
    for name, entry in parse_header(content)[0].items():
        if name in base_entries and len(base_values := base[base_entries[name].span]) == len(result[entry.span]):
            result[entry.span] ^= base_values
    return result.tobytes()
