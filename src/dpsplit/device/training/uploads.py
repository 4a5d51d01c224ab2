"""The checks that a device applies to a round, and the upload that it builds. No I/O."""

from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.configuration.deployment import Configuration
from dpsplit.privacy.accounting import compute_update_cost
from dpsplit.privacy.aggregation.masking import VerifiedRound
from dpsplit.protocol.round_messages import Commitment, Upload, UploadHeader, compute_upload_digest
from dpsplit.protocol.signatures import Signed


class StoredUpload(Struct, frozen=True):
    """An upload without its receipt. A device stores it before the charge, and resends it unchanged."""

    parameters: Signed
    round_number: int
    device_id: str
    values: bytes
    commitment: Commitment
    sealed_seed: bytes
    format_version: Literal[2] = 2

    @property
    def upload_digest(self) -> bytes:
        return compute_upload_digest(self.commitment, self.sealed_seed)

    def attach_receipt(self, receipt: Signed) -> Upload:
        header = UploadHeader(self.device_id, self.commitment, self.sealed_seed, receipt.signature)
        return Upload(self.round_number, header, self.values)


def check_round(verified_round: VerifiedRound, configuration: Configuration) -> None:
    """Raise PermissionDeniedError if `configuration` forbids the round."""
    parameters, settings = verified_round.parameters, configuration.rounds
    if configuration.rounds_disabled_reason:
        raise PermissionDeniedError(configuration.rounds_disabled_reason)
    cost = compute_update_cost(noise_multiplier=parameters.noise_multiplier)
    max_cost = configuration.privacy.build_profile().max_update_cost
    for name, value, limit_name, limit in (
        ("planned_count", parameters.planned_count, "rounds.max_invited_count", settings.max_invited_count),
        ("clip_norm", parameters.clip_norm, "rounds.clip_norm", settings.clip_norm),
        (f"the charge at noise_multiplier {parameters.noise_multiplier}", cost, "the profile's limit", max_cost),
    ):
        if value > limit:
            raise PermissionDeniedError(f"{name} is {value}, more than {limit_name} of this device, {limit}")


def build_upload(
    verified_round: VerifiedRound, configuration: Configuration, device_id: str, noised_update: NDArray[np.int64]
) -> StoredUpload:
    """Mask `noised_update` and its norm proof. Only the helper in the device's own `configuration` can unmask them."""
    masked_update = verified_round.mask_update(device_id, noised_update, configuration.get_helper_key())
    return StoredUpload(verified_round.signed_parameters, verified_round.round_number, device_id, *masked_update)
