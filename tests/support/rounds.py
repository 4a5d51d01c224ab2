"""Signed rounds and valid uploads."""

import math

import numpy as np

from dpsplit.privacy.aggregation.field import PRIME
from dpsplit.privacy.aggregation.masking import VerifiedRound
from dpsplit.protocol.budget_messages import Receipt
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import RoundParameters
from dpsplit.protocol.round_messages import Upload, UploadHeader, compute_upload_digest
from dpsplit.protocol.signatures import Signer


def list_device_ids(count):
    return [f"device-{index:05d}" for index in range(count)]


def build_vector(squared_norm, value_count):
    vector = np.zeros(value_count, np.int64)
    for index in range(16):
        vector[index] = math.isqrt(squared_norm - int(vector @ vector))
    assert vector @ vector == squared_norm
    return vector


def build_wrapped_vector(value_count):
    """Return a huge vector whose squared norm is small modulo the prime."""
    return build_vector(PRIME + 100, value_count)


class UploadFactory:
    """Does what devices and an accountant do to make an upload, with the deployment's real keys."""

    def __init__(self, deployment):
        credentials = deployment.build_runtime(Role.ACCOUNTANT).credentials
        self.helper_key = deployment.configuration.get_helper_key()
        self.helper_epoch = b""
        self.trust = credentials.trust
        self.accountant_signer = Signer(credentials)
        self.coordinator_signer = Signer(deployment.build_runtime(Role.COORDINATOR).credentials)

    def build_round(self, round_number=1, *, value_count=64, clip_norm=1.0, noise_multiplier=2.0, planned_count=200):
        parameters = RoundParameters(
            round_number, 1, bytes(32), value_count, clip_norm, noise_multiplier, planned_count, self.helper_epoch
        )
        return self.verify_round(parameters)

    def verify_round(self, parameters):
        return VerifiedRound(self.coordinator_signer.sign_statement(parameters), self.trust)

    def build_upload(self, verified_round, device_id, update=None):
        mechanism = verified_round.mechanism
        clipped_update = mechanism.clip_update(np.zeros(verified_round.value_count) if update is None else update)
        return self.build_unclipped_upload(verified_round, device_id, mechanism.add_noise_share(clipped_update))

    def build_unclipped_upload(self, verified_round, device_id, vector):
        return self.charge_upload(
            verified_round, device_id, *verified_round.mask_update(device_id, vector, self.helper_key)
        )

    def build_malformed_upload(self, verified_round, device_id, **fields):
        masked_update = verified_round.mask_update(
            device_id, np.zeros(verified_round.value_count, np.int64), self.helper_key
        )
        return self.charge_upload(verified_round, device_id, *masked_update._replace(**fields))

    def charge_upload(self, verified_round, device_id, values, commitment, sealed_seed):
        """An accountant sees only digests, so it signs a receipt for malformed values and seeds too."""
        upload_digest = compute_upload_digest(commitment, sealed_seed)
        receipt = Receipt(
            device_id, verified_round.round_number, verified_round.signed_parameters.digest, upload_digest
        )
        signature = self.accountant_signer.sign_statement(receipt).signature
        return Upload(verified_round.round_number, UploadHeader(device_id, commitment, sealed_seed, signature), values)
