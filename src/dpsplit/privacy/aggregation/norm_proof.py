"""A non-interactive zero-knowledge proof that a secret-shared vector has a bounded L2 norm.

The edge's share is the witness plus a mask, and the aggregation helper's share is the seed of that mask. Each computes
a linear function of its share, the verifier share, and the difference of the two decides. Every challenge is a hash of
the shares before it, so an upload has one challenge, whoever asks and however often. See docs/norm-proof.md.
"""

import functools
import hashlib
import itertools
import math
import os
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.aggregation import field
from dpsplit.privacy.aggregation.field import ELEMENT_SIZE_BYTES, PRIME, Elements, multiply_elements, multiply_matrices
from dpsplit.privacy.update_mechanism import MAX_NORM_BOUND_STEPS
from dpsplit.protocol.round_messages import MAX_VALUE_COUNT, Commitment

PROJECTION_COUNT = 96  # each misses a squared norm that wraps around PRIME with probability at most 1/2
BIT_CHECK_COUNT = 2  # each misses a value other than 0 and 1 with probability 1 / PRIME
POINT_COUNT = 3  # each misses a false polynomial with probability below 2^-38
SALT_SIZE_BYTES = 32
_PROJECTION_RANGE_FACTOR = 6  # a projection exceeds 6 times the norm with probability at most 2 exp(-36)
_POLYNOMIAL_COUNT = 1 + BIT_CHECK_COUNT
# One random byte holds the coefficients of 4 projections: -1, 0 and 1 with probabilities 1/4, 1/2 and 1/4.
_COEFFICIENTS_BY_BYTE = np.array(list(itertools.product((0, 1, -1, 0), repeat=4)))


class _Witness(NamedTuple):
    """What the prover shares, or one share of it."""

    values: Elements
    bits: Elements  # of each projection plus its offset, then of the squared bound minus the squared norm
    blinds: Elements  # the random first rows of the wire matrix
    polynomials: Elements  # the gadget polynomials, as their values at the nodes


class _VerifierShare(NamedTuple):
    wires: Elements  # each column's polynomial at each point
    polynomials: Elements  # each gadget polynomial at each point
    checks: Elements


class NormProof:
    """Proves and verifies that `value_count` integers have an L2 norm of at most `norm_bound`.

    The blinds, values and bits fill the rows of a wire matrix, whose columns are polynomials in the row index.
    """

    def __init__(self, *, value_count: int, norm_bound: int) -> None:
        if not 1 <= value_count <= MAX_VALUE_COUNT:
            raise ValueError(f"value_count must be between 1 and {MAX_VALUE_COUNT}, got {value_count}")
        if not 1 <= norm_bound <= MAX_NORM_BOUND_STEPS:
            raise ValueError(f"norm_bound must be between 1 and {MAX_NORM_BOUND_STEPS}, got {norm_bound}")
        self._squared_bound = norm_bound**2
        self._projection_offset = 2 ** (_PROJECTION_RANGE_FACTOR * norm_bound).bit_length()
        self._projection_powers = 2 ** np.arange(self._projection_offset.bit_length())
        self._slack_powers = 2 ** np.arange(self._squared_bound.bit_length())
        bit_count = PROJECTION_COUNT * len(self._projection_powers) + len(self._slack_powers)
        self._column_count = 2 * math.isqrt(value_count + bit_count)
        self._first_bit_row = POINT_COUNT + math.ceil(value_count / self._column_count)
        self._row_count = self._first_bit_row + math.ceil(bit_count / self._column_count)
        self._node_count = 2 * self._row_count - 1  # determines a product of two column polynomials
        witness_sizes = value_count, bit_count, POINT_COUNT * self._column_count, self._node_count * _POLYNOMIAL_COUNT
        *self._witness_offsets, self._witness_size = itertools.accumulate(witness_sizes)
        bit_check_count = BIT_CHECK_COUNT * (self._row_count - self._first_bit_row)
        self._expected_checks = np.repeat(
            [self._squared_bound, 0, self._projection_offset], [1, bit_check_count, PROJECTION_COUNT]
        )
        verifier_sizes = POINT_COUNT * self._column_count, POINT_COUNT * _POLYNOMIAL_COUNT, len(self._expected_checks)
        *self._verifier_offsets, self._verifier_size = itertools.accumulate(verifier_sizes)
        self.edge_share_size_bytes = self._witness_size * ELEMENT_SIZE_BYTES + SALT_SIZE_BYTES
        self.verifier_share_size_bytes = self._verifier_size * ELEMENT_SIZE_BYTES

    def create_edge_share(self, vector: NDArray[np.int64], seed: bytes, context: bytes) -> tuple[bytes, Commitment]:
        """Return `vector` and its proof under the mask of `seed`. `context` names the round and the device."""
        masks, salt = self._expand_mask(seed), os.urandom(SALT_SIZE_BYTES)
        digests, sections = [_compute_seed_digest(seed, context)], []

        def commit_section(masked_elements: Elements) -> bytes:
            sections.append(field.encode_elements(masked_elements % PRIME))
            digests.append(_compute_section_digest(digests[-1], salt, sections[-1]))
            return digests[-1]

        values = vector % PRIME
        bits = self._compute_bits(values, commit_section(values + masks.values))
        weights = self._derive_weights(commit_section(bits + masks.bits))
        blinds = field.sample_elements(os.urandom(32), len(masks.blinds))
        polynomials = self._compute_polynomials(self._build_wires(values, bits, blinds), weights)
        commit_section(np.concatenate([blinds + masks.blinds, polynomials.ravel() + masks.polynomials]))
        return b"".join([*sections, salt]), Commitment(*digests)

    def query_edge_share(self, edge_share: bytes, commitment: Commitment) -> bytes:
        """Return the edge's verifier share, or raise InvalidInputError unless `commitment` is that of `edge_share`."""
        if len(edge_share) != self.edge_share_size_bytes:
            raise InvalidInputError(f"an upload takes {self.edge_share_size_bytes} bytes, got {len(edge_share)}")
        content, salt = edge_share[:-SALT_SIZE_BYTES], edge_share[-SALT_SIZE_BYTES:]
        digests = [commitment.seed_digest]
        for start, end in itertools.pairwise([0, *self._witness_offsets[:2], self._witness_size]):
            section = content[start * ELEMENT_SIZE_BYTES : end * ELEMENT_SIZE_BYTES]
            digests.append(_compute_section_digest(digests[-1], salt, section))
        if Commitment(*digests) != commitment:
            raise InvalidInputError("the upload's values do not match its commitment")
        elements = field.decode_elements(content, self._witness_size)
        return self._query_share(_Witness(*np.split(elements, self._witness_offsets)), commitment)

    def query_helper_share(self, seed: bytes, commitment: Commitment, context: bytes) -> bytes:
        """Return the helper's verifier share, or raise InvalidInputError unless `commitment` is that of `seed`.

        The caller must have authenticated `commitment` with the seed: answers for two commitments reveal the mask.
        """
        if _compute_seed_digest(seed, context) != commitment.seed_digest:
            raise InvalidInputError("the upload's seed does not match its commitment")
        return self._query_share(self._expand_mask(seed), commitment)

    def verify_shares(self, edge_verifier_share: bytes, helper_verifier_share: bytes, commitment: Commitment) -> bool:
        """Return whether the shared vector is within the bound. A malformed verifier share gives False."""
        try:
            difference = field.decode_elements(edge_verifier_share, self._verifier_size)
            difference -= field.decode_elements(helper_verifier_share, self._verifier_size)
        except InvalidInputError:
            return False
        opened = _VerifierShare(*np.split(difference % PRIME, self._verifier_offsets))
        outputs = _evaluate_gadgets(opened.wires.reshape(POINT_COUNT, -1), self._derive_weights(commitment.bit_digest))
        return bool((outputs.ravel() == opened.polynomials).all() and (opened.checks == self._expected_checks).all())

    def _compute_bits(self, values: Elements, value_digest: bytes) -> Elements:
        projections = (_project_values(values, value_digest) + self._projection_offset) % PRIME
        slack = (self._squared_bound - sum(multiply_elements(values, values).tolist())) % PRIME
        return np.sign(np.append(projections[:, None] & self._projection_powers, slack & self._slack_powers))

    def _compute_polynomials(self, wires: Elements, weights: Elements) -> Elements:
        later_rows = multiply_matrices(_build_extension_matrix(self._row_count), wires)
        return _evaluate_gadgets(np.concatenate([wires, later_rows]), weights)

    def _query_share(self, share: _Witness, commitment: Commitment) -> bytes:
        # A column polynomial's value at a node is a secret, so the points exclude the nodes.
        candidates = field.sample_elements(commitment.proof_digest, POINT_COUNT)
        points = (self._node_count + candidates % (PRIME - self._node_count)).tolist()
        wires = self._build_wires(share.values, share.bits, share.blinds)
        polynomials = share.polynomials.reshape(self._node_count, _POLYNOMIAL_COUNT)
        projection_bits, slack_bits = np.split(share.bits, [-len(self._slack_powers)])
        squared_norm = polynomials[POINT_COUNT : self._first_bit_row, 0].sum()
        projections = multiply_elements(projection_bits.reshape(PROJECTION_COUNT, -1), self._projection_powers).sum(1)
        checks = [
            squared_norm + multiply_elements(slack_bits, self._slack_powers).sum(keepdims=True),
            polynomials[self._first_bit_row : self._row_count, 1:].ravel(),
            projections - _project_values(share.values, commitment.value_digest),
        ]
        verifier_share = _VerifierShare(
            multiply_matrices(field.build_interpolation_matrix(points, self._row_count), wires).ravel(),
            multiply_matrices(field.build_interpolation_matrix(points, self._node_count), polynomials).ravel(),
            np.concatenate(checks) % PRIME,
        )
        return field.encode_elements(np.concatenate(verifier_share))

    def _expand_mask(self, seed: bytes) -> _Witness:
        return _Witness(*np.split(field.sample_elements(seed, self._witness_size), self._witness_offsets))

    def _derive_weights(self, bit_digest: bytes) -> Elements:
        return field.sample_elements(bit_digest, self._column_count * BIT_CHECK_COUNT).reshape(-1, BIT_CHECK_COUNT)

    def _build_wires(self, values: Elements, bits: Elements, blinds: Elements) -> Elements:
        wires = np.zeros((self._row_count, self._column_count), np.int64)
        for first_row, elements in ((0, blinds), (POINT_COUNT, values), (self._first_bit_row, bits)):
            wires[first_row:].ravel()[: len(elements)] = elements
        return wires


def _compute_seed_digest(seed: bytes, context: bytes) -> bytes:
    return hashlib.sha256(b"dpsplit/2/seed-digest/" + seed + context).digest()


def _compute_section_digest(previous_digest: bytes, salt: bytes, section: bytes) -> bytes:
    """The helper knows the mask but not `salt`, so it cannot test a guessed update against a digest."""
    return hashlib.sha256(b"dpsplit/2/section-digest/" + previous_digest + salt + section).digest()


def _project_values(values: Elements, value_digest: bytes) -> Elements:
    """Values with the same random byte are added first, which makes one pass serve 4 projections."""
    pass_count = PROJECTION_COUNT // _COEFFICIENTS_BY_BYTE.shape[1]
    random_bytes = np.frombuffer(field.expand_seed(value_digest, pass_count * len(values)), np.uint8)
    sums_by_byte = np.zeros((pass_count, len(_COEFFICIENTS_BY_BYTE)), np.int64)
    for sums, indexes in zip(sums_by_byte, random_bytes.reshape(pass_count, -1), strict=True):
        np.add.at(sums, indexes, values)  # an overflow needs a quarter of MAX_VALUE_COUNT random bytes to be equal
    return ((sums_by_byte % PRIME) @ _COEFFICIENTS_BY_BYTE).ravel() % PRIME


def _evaluate_gadgets(wires: Elements, weights: Elements) -> Elements:
    """Return, for each row w of `wires`, the sum of w^2, and the sums of w^2 - w under each column of `weights`."""
    squares = multiply_elements(wires, wires)
    return np.column_stack([squares.sum(1) % PRIME, multiply_matrices((squares - wires) % PRIME, weights)])


@functools.lru_cache(maxsize=4)
def _build_extension_matrix(row_count: int) -> Elements:
    return field.build_interpolation_matrix(range(row_count, 2 * row_count - 1), row_count)
