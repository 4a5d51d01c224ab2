"""Additive masks, and the sealed seeds from which the aggregation helper recomputes them."""

import os
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.aggregation.field import Elements, convert_to_signed, sample_elements, sum_vectors
from dpsplit.privacy.aggregation.norm_proof import NormProof
from dpsplit.privacy.update_mechanism import UpdateMechanism
from dpsplit.protocol.budget_messages import Receipt
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.messages import RoundParameters
from dpsplit.protocol.round_messages import Commitment, Contribution, Manifest, UploadHeader
from dpsplit.protocol.signatures import Signed, Trust, verify_statement

SEED_SIZE_BYTES = 32
SEALING_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


class MaskedUpdate(NamedTuple):
    values: bytes
    commitment: Commitment
    sealed_seed: bytes


def sum_masks(seeds: Iterable[bytes], value_count: int) -> Elements:
    return sum_vectors((sample_elements(seed, value_count) for seed in seeds), value_count)


def unmask_sum(masked_sum: Elements, mask_sum: Elements) -> NDArray[np.int64]:
    """Return the signed sum in grid steps. The largest round sums to less than 2^35, so it cannot wrap."""
    return convert_to_signed(masked_sum - mask_sum)


def build_manifest(parameters: Signed, headers: Iterable[UploadHeader]) -> Manifest:
    ordered_headers = sorted(headers, key=lambda header: header.device_id)
    return Manifest(parameters, [Contribution(header.device_id, header.upload_digest) for header in ordered_headers])


def build_mechanism(parameters: RoundParameters) -> UpdateMechanism:
    return UpdateMechanism(
        clip_norm=parameters.clip_norm,
        noise_multiplier=parameters.noise_multiplier,
        planned_count=parameters.planned_count,
        value_count=parameters.value_count,
    )


class VerifiedRound:
    """Round parameters whose signature and values are valid, and the cryptographic operations bound to them."""

    def __init__(self, signed_parameters: Signed, trust: Trust) -> None:
        self.signed_parameters = signed_parameters
        self.parameters = parameters = verify_statement(signed_parameters, RoundParameters, trust)
        self.round_number = parameters.round_number
        self.value_count = parameters.value_count
        self._parameters_digest = signed_parameters.digest
        self._trust = trust
        try:
            self.mechanism = build_mechanism(parameters)
            self.proof = NormProof(value_count=self.value_count, norm_bound=self.mechanism.norm_bound_steps)
        except ValueError as error:
            raise InvalidInputError(f"round {self.round_number}: {error}") from error

    def mask_update(self, device_id: str, noised_update: NDArray[np.int64], helper_key: bytes) -> MaskedUpdate:
        """Mask the update and its norm proof under a new seed, and seal that seed to the public `helper_key`."""
        seed = os.urandom(SEED_SIZE_BYTES)
        values, commitment = self.proof.create_edge_share(noised_update, seed, self._build_context(device_id))
        sealing_context = self._build_sealing_context(device_id, commitment)
        sealed_seed = SEALING_SUITE.encrypt(seed, X25519PublicKey.from_public_bytes(helper_key), sealing_context)
        return MaskedUpdate(values, commitment, sealed_seed)

    def open_seed(self, header: UploadHeader, private_key: X25519PrivateKey) -> tuple[bytes, bytes]:
        """Return the seed and the helper's verifier share.

        Raise InvalidInputError unless the seed was sealed for this device, these parameters and this commitment.
        """
        sealing_context = self._build_sealing_context(header.device_id, header.commitment)
        try:
            seed = SEALING_SUITE.decrypt(header.sealed_seed, private_key, sealing_context)
        except (InvalidTag, ValueError):
            raise InvalidInputError(f"the sealed seed of device {header.device_id} does not decrypt") from None
        return seed, self.proof.query_helper_share(seed, header.commitment, self._build_context(header.device_id))

    def verify_receipt(self, header: UploadHeader) -> None:
        """Raise PermissionDeniedError unless an accountant charged this device for this upload in this round."""
        receipt = Receipt(header.device_id, self.round_number, self._parameters_digest, header.upload_digest)
        verify_statement(Signed(encode_message(receipt), header.receipt_signature), Receipt, self._trust)

    def _build_context(self, device_id: str) -> bytes:
        return self._parameters_digest + device_id.encode()

    def _build_sealing_context(self, device_id: str, commitment: Commitment) -> bytes:
        return b"dpsplit/2/seed/" + encode_message(commitment) + self._build_context(device_id)
