"""Cryptographic random numbers. A process holds no generator state that a fork or a restored disk could copy."""

import math
import os

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray


def draw_bytes(size_bytes: int, key: bytes | None = None) -> bytes:
    """Return the AES-256 counter-mode key stream of `key`, or of a new key from the kernel.

    The AES-GCM ciphertext of zeros is that key stream. Its 16-byte tag follows, so a caller reads only `size_bytes`.
    """
    return AESGCM(key or os.urandom(32)).encrypt(bytes(12), bytes(size_bytes), None)


def draw_uniforms(*shape: int) -> NDArray[np.float64]:
    """Return independent values that are uniform on a grid of 2^32 points inside the open interval (0, 1)."""
    integers = np.frombuffer(os.urandom(4 * math.prod(shape)), np.uint32)
    return (integers.reshape(shape) + 0.5) * 2.0**-32
