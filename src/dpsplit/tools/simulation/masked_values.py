"""The recorder's and the checker's own arithmetic on masked vectors. Only two constants come from `field`."""

import functools

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.aggregation.field import ELEMENT_SIZE_BYTES, PRIME

_LIMB_FACTORS = (1, 2**16, 2**32)
_WEIGHT_MODULUS = 2**24 - 3  # The sum of 2^17 products of a limb and a weight fits an int64.


def get_high_bytes(masked_values: bytes) -> bytes:
    """Return the most significant byte of each field element. It is uniform under a mask, and 0 or 255 without one."""
    return masked_values[ELEMENT_SIZE_BYTES - 1 :: ELEMENT_SIZE_BYTES]


def decode_vector(masked_values: bytes) -> NDArray[np.int64]:
    return _split_limbs(masked_values) @ np.array(_LIMB_FACTORS)


def reduce_to_signed(vector: NDArray[np.int64]) -> NDArray[np.int64]:
    residues = vector % PRIME
    return np.where(residues > PRIME // 2, residues - PRIME, residues)


def compute_checksum(masked_values: bytes, value_count: int | None = None) -> int:
    """Return a linear form of the first `value_count` elements: a sum's checksum is the sum of its terms' checksums."""
    limbs = _split_limbs(masked_values)[:value_count]
    limb_sums = np.einsum("i,ij->j", _build_weights(len(limbs)), limbs).tolist()
    return sum(total * factor for total, factor in zip(limb_sums, _LIMB_FACTORS, strict=True)) % PRIME


def _split_limbs(masked_values: bytes) -> NDArray[np.uint16]:
    return np.ndarray((len(masked_values) // ELEMENT_SIZE_BYTES, len(_LIMB_FACTORS)), "<u2", masked_values)


@functools.lru_cache(maxsize=4)
def _build_weights(count: int) -> NDArray[np.int64]:
    """Return positive weights that are the same on every host, whatever its NumPy version."""
    return 1 + np.arange(1000, 1000 + count) ** 3 % _WEIGHT_MODULUS
