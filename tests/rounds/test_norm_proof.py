"""The norm proof against hostile provers, each of which passes every check but one, and against a curious verifier."""

import hashlib
import math
import os

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.aggregation import norm_proof
from dpsplit.privacy.aggregation.field import PRIME, decode_elements, encode_elements
from dpsplit.privacy.aggregation.norm_proof import POINT_COUNT, PROJECTION_COUNT, NormProof
from dpsplit.privacy.update_mechanism import MAX_NORM_BOUND_STEPS
from dpsplit.protocol.round_messages import GET_VERIFIER_SHARES, MAX_VALUE_COUNT, MAX_VERIFIER_SHARE_COUNT, SEND_UPLOAD
from tests.support.rounds import build_vector, build_wrapped_vector

VALUE_COUNT, NORM_BOUND, CONTEXT = 500, 5000, b"round and device"
OPTIONS = {"value_count": VALUE_COUNT, "norm_bound": NORM_BOUND}
PROOF = NormProof(**OPTIONS)
OVERSIZED_VECTOR = build_vector(NORM_BOUND**2 + 1, VALUE_COUNT)
SLACK_BIT_COUNT = (NORM_BOUND**2).bit_length()


class NonBinaryProver(NormProof):
    """Encodes the slack of OVERSIZED_VECTOR, which is -1, in one bit."""

    def _compute_bits(self, values, value_digest):
        bits = super()._compute_bits(values, value_digest)
        bits[-SLACK_BIT_COUNT:] = 0
        bits[-SLACK_BIT_COUNT] = PRIME - 1
        return bits


class FalsePolynomialProver(NormProof):
    """Understates the squared norm of OVERSIZED_VECTOR by the amount that its slack bits overstate."""

    def _compute_polynomials(self, wires, weights):
        polynomials = super()._compute_polynomials(wires, weights)
        polynomials[POINT_COUNT, 0] -= PRIME % 2**SLACK_BIT_COUNT
        return polynomials


def query_shares(vector, prover=PROOF):
    seed = os.urandom(32)
    edge_share, commitment = prover.create_edge_share(vector, seed, CONTEXT)
    return (
        prover.query_edge_share(edge_share, commitment),
        prover.query_helper_share(seed, commitment, CONTEXT),
        commitment,
    )


def open_shares(edge_verifier_share, helper_verifier_share, _):
    first, second = (decode_elements(share, len(share) // 6) for share in (edge_verifier_share, helper_verifier_share))
    return np.split((first - second) % PRIME, PROOF._verifier_offsets)


@given(st.integers(16, 3000), st.integers(1, MAX_NORM_BOUND_STEPS), st.sampled_from([-1, 1]))
def test_bound_is_exact(value_count, norm_bound, sign):
    proof = NormProof(value_count=value_count, norm_bound=norm_bound)
    for squared_norm, is_valid in ((0, True), (norm_bound**2, True), (norm_bound**2 + 1, False)):
        vector = sign * build_vector(squared_norm, value_count)[::sign]
        assert proof.verify_shares(*query_shares(vector, proof)) == is_valid


@pytest.mark.parametrize("value_count", [1, MAX_VALUE_COUNT])
def test_largest_bound_meets_the_analysis_and_the_message_limits(value_count):
    proof = NormProof(value_count=value_count, norm_bound=MAX_NORM_BOUND_STEPS)
    assert proof.verify_shares(
        *query_shares(np.full(value_count, -int(MAX_NORM_BOUND_STEPS / value_count**0.5)), proof)
    )
    assert (9 * proof._projection_offset) ** 2 + 2 * MAX_NORM_BOUND_STEPS**2 < PRIME
    assert 2 * proof._projection_offset * value_count < PRIME // 4
    assert 2 * proof._node_count / PRIME < 2**-38
    assert proof.edge_share_size_bytes + 1024 < SEND_UPLOAD.max_request_bytes
    assert (proof.verifier_share_size_bytes + 1024) * MAX_VERIFIER_SHARE_COUNT < GET_VERIFIER_SHARES.max_response_bytes


@pytest.mark.parametrize("is_dense", [False, True])
def test_only_the_projections_detect_a_wrapped_norm(is_dense):
    dense_part = np.full(VALUE_COUNT - 16, math.isqrt(PRIME // VALUE_COUNT))
    dense_vector = np.append(dense_part, build_vector(PRIME + 100 - int(dense_part @ dense_part), 16))
    shares = query_shares(dense_vector if is_dense else build_wrapped_vector(VALUE_COUNT))
    is_passed = open_shares(*shares)[2] == PROOF._expected_checks
    assert is_passed[:-PROJECTION_COUNT].all()
    assert is_passed[-PROJECTION_COUNT:].mean() < 0.85
    assert not PROOF.verify_shares(*shares)


@pytest.mark.parametrize(
    ("prover_type", "failed_check_count"), [(NonBinaryProver, norm_proof.BIT_CHECK_COUNT), (FalsePolynomialProver, 0)]
)
def test_forged_proof_is_rejected(prover_type, failed_check_count):
    shares = query_shares(OVERSIZED_VECTOR, prover_type(**OPTIONS))
    checks = open_shares(*shares)[2]
    assert checks[0] == NORM_BOUND**2
    assert (checks != PROOF._expected_checks).sum() == failed_check_count
    assert not PROOF.verify_shares(*shares)


def test_no_share_can_be_changed_after_its_challenge():
    seed = os.urandom(32)
    edge_share, commitment = PROOF.create_edge_share(np.zeros(VALUE_COUNT, np.int64), seed, CONTEXT)
    for index in range(0, len(edge_share), 6):
        with pytest.raises(InvalidInputError, match="commitment"):
            PROOF.query_edge_share(
                edge_share[:index] + bytes([edge_share[index] ^ 1]) + edge_share[index + 1 :], commitment
            )
    for other_seed, context in ((os.urandom(32), CONTEXT), (seed, b"other")):
        with pytest.raises(InvalidInputError, match="commitment"):
            PROOF.query_helper_share(other_seed, commitment, context)


def test_every_altered_element_of_a_verifier_share_is_rejected():
    """So a hostile server that alters its share learns nothing about the vector from the verdict."""
    edge_share, helper_share, commitment = query_shares(np.zeros(VALUE_COUNT, np.int64))
    elements = decode_elements(helper_share, len(helper_share) // 6)
    for offset in np.eye(len(elements), dtype=np.int64):
        assert not PROOF.verify_shares(edge_share, encode_elements((elements + offset) % PRIME), commitment)


def test_right_guess_of_the_vector_predicts_no_opened_wire_and_no_digest():
    vector, seed = build_vector(NORM_BOUND**2, VALUE_COUNT), os.urandom(32)
    shares = query_shares(vector)
    wires, _, checks = open_shares(*shares)
    assert (checks == PROOF._expected_checks).all()
    bits = PROOF._compute_bits(vector, shares[2].value_digest)
    guess = norm_proof._Witness(vector, bits, *map(np.zeros_like, PROOF._expand_mask(seed)[2:]))
    guessed_wires = decode_elements(PROOF._query_share(guess, shares[2])[: 6 * len(wires)], len(wires))
    # With fewer blinds than points, a combination of the points would cancel them, and this determinant would be 0.
    rows = (wires - guessed_wires).reshape(POINT_COUNT, -1)[:, :POINT_COUNT].astype(object)
    assert rows[0] @ np.cross(rows[1], rows[2]) % PRIME != 0
    first, second = (PROOF.create_edge_share(vector, seed, CONTEXT)[1] for _ in range(2))
    assert first.value_digest != second.value_digest


def create_known_proof(monkeypatch):
    """Return the edge's share, the commitment and the helper's verifier share, with the prover's randomness fixed."""
    monkeypatch.setattr(norm_proof.os, "urandom", bytes)
    edge_share, commitment = PROOF.create_edge_share(np.arange(VALUE_COUNT) % 7 - 3, bytes(range(32)), CONTEXT)
    return edge_share, commitment, PROOF.query_helper_share(bytes(range(32)), commitment, CONTEXT)


def test_challenges_match_the_known_answers(monkeypatch):
    """The digests are those of release 0.2. Each one depends on the challenge that the digest before it determines."""
    edge_share, commitment, helper_share = create_known_proof(monkeypatch)
    shares = (PROOF.query_edge_share(edge_share, commitment), helper_share)
    digests = [*msgspec.structs.astuple(commitment), *(hashlib.sha256(share).digest() for share in shares)]
    assert [digest.hex()[:24] for digest in digests] == [
        "5b4375d45b7cab92c057002a",
        "7c907832e760ade001c0c715",
        "9c65ba5a966ccdeaf376c4c8",
        "fc7d8148f634024908678b9b",
        "9aa77e10357a0d6a975d4279",
        "8705f1a473c7de8b77f47735",
    ]
    assert PROOF.verify_shares(*shares, commitment)


@pytest.mark.parametrize("name", ["value_digest", "proof_digest"])
def test_query_follows_the_digest_of_each_challenge(monkeypatch, name):
    _, commitment, helper_share = create_known_proof(monkeypatch)
    other_commitment = msgspec.structs.replace(commitment, **{name: bytes(32)})
    assert PROOF.query_helper_share(bytes(range(32)), other_commitment, CONTEXT) != helper_share


def test_bit_weights_follow_their_digest(monkeypatch):
    edge_share, commitment, helper_share = create_known_proof(monkeypatch)
    other_commitment = msgspec.structs.replace(commitment, bit_digest=bytes(32))
    assert not PROOF.verify_shares(PROOF.query_edge_share(edge_share, commitment), helper_share, other_commitment)
