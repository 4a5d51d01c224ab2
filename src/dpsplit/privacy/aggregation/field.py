"""Vectors over the prime field of masks and proofs. An element is an int64 in [0, PRIME), and 6 bytes on the wire."""

import functools
import itertools
import math
from collections.abc import Iterable

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError

Elements = NDArray[np.int64]

PRIME = 2**48 - 59
ELEMENT_SIZE_BYTES = 6
_LIMB_BIT_COUNT = 16
_LIMB_COUNT = 3
_MAX_UNREDUCED_TERM_COUNT = 2**14  # so many elements add up to less than 2^63


def encode_elements(elements: Elements) -> bytes:
    little_endian = np.ascontiguousarray(elements, "<i8")
    return np.ndarray(little_endian.size, f"V{ELEMENT_SIZE_BYTES}", little_endian, strides=8).tobytes()


def decode_elements(data: bytes, element_count: int) -> Elements:
    """Raise InvalidInputError unless `data` is the canonical encoding of exactly `element_count` elements."""
    if len(data) != element_count * ELEMENT_SIZE_BYTES:
        raise InvalidInputError(
            f"{element_count} field elements take {element_count * ELEMENT_SIZE_BYTES} bytes, got {len(data)}"
        )
    elements = _unpack_integers(data)
    if elements.max(initial=0) >= PRIME:
        raise InvalidInputError(f"a field element must be less than {PRIME}, got {elements.max()}")
    return elements


def expand_seed(seed: bytes, size_bytes: int) -> bytes:
    """Return the AES-256-CTR key stream of the 32-byte `seed`."""
    return Cipher(algorithms.AES256(seed), modes.CTR(bytes(16))).encryptor().update(bytes(size_bytes))


def sample_elements(seed: bytes, element_count: int) -> Elements:
    """Return uniform elements, by rejection sampling. A smaller `element_count` gives a prefix of the same sequence."""
    candidate_count = element_count
    while True:
        candidates = _unpack_integers(expand_seed(seed, candidate_count * ELEMENT_SIZE_BYTES))
        elements = candidates[candidates < PRIME]
        if len(elements) == element_count:
            return elements
        candidate_count += element_count - len(elements)


def convert_to_signed(elements: Elements) -> NDArray[np.int64]:
    """Return the representatives of least magnitude. `elements` need not be reduced."""
    return (elements + PRIME // 2) % PRIME - PRIME // 2


def sum_vectors(vectors: Iterable[Elements], element_count: int) -> Elements:
    total = np.zeros(element_count, np.int64)
    for term_count, vector in enumerate(vectors, 1):
        total += vector
        if term_count % _MAX_UNREDUCED_TERM_COUNT == 0:
            total %= PRIME
    return total % PRIME


def multiply_elements(first: Elements, second: Elements) -> Elements:
    """The float64 quotient is within 2 of the true one, so the remainder is exact although both products overflow."""
    quotients = (first * (second / PRIME)).astype(np.int64)
    return (first * second - quotients * PRIME) % PRIME


def multiply_matrices(first: Elements, second: Elements) -> Elements:
    """Multiply 16-bit limbs in float64, which is exact for an inner dimension of up to 2^19."""
    first_limbs, second_limbs = _split_limbs(first), _split_limbs(second)
    total = np.zeros((len(first), second.shape[1]), np.uint64)
    for degree in reversed(range(2 * _LIMB_COUNT - 1)):  # One degree at a time keeps the temporary arrays small.
        indexes = (index for index in range(_LIMB_COUNT) if 0 <= degree - index < _LIMB_COUNT)
        coefficient = sum(first_limbs[index] @ second_limbs[degree - index] for index in indexes)
        total = ((total << _LIMB_BIT_COUNT) % PRIME + np.asarray(coefficient, np.uint64)) % PRIME
    return total.astype(np.int64)


def build_interpolation_matrix(points: Iterable[int], node_count: int) -> Elements:
    """Return the matrix that maps a polynomial's values at 0 .. `node_count` - 1 to its values at `points`."""

    def accumulate_products(factors: range) -> list[int]:
        return list(itertools.accumulate(factors, lambda product, factor: product * factor % PRIME, initial=1))

    prefix_products, suffix_products = [], []
    for point in points:
        prefix_products.append(accumulate_products(range(point, point - node_count + 1, -1)))
        suffix_products.append(accumulate_products(range(point - node_count + 1, point))[::-1])
    numerators = multiply_elements(np.array(prefix_products), np.array(suffix_products))
    return multiply_elements(numerators, _compute_barycentric_weights(node_count))


@functools.lru_cache(maxsize=8)
def _compute_barycentric_weights(node_count: int) -> Elements:
    denominators = (
        math.factorial(index) * math.factorial(later_count) * (-1) ** later_count
        for index, later_count in enumerate(reversed(range(node_count)))
    )
    return np.array([pow(denominator, -1, PRIME) for denominator in denominators])


def _unpack_integers(data: bytes) -> NDArray[np.int64]:
    words: NDArray[np.int64] = np.ndarray(
        len(data) // ELEMENT_SIZE_BYTES, "<i8", data + bytes(2), strides=ELEMENT_SIZE_BYTES
    )
    return words & (2 ** (8 * ELEMENT_SIZE_BYTES) - 1)


def _split_limbs(matrix: Elements) -> NDArray[np.float64]:
    limbs = np.ascontiguousarray(matrix, "<i8").view("<u2").reshape(*matrix.shape, 4)
    return limbs[..., :_LIMB_COUNT].transpose(2, 0, 1).astype(np.float64, order="C")
