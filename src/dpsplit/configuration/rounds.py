"""The `[rounds]`, `[approval]` and `[aggregation_helper]` tables."""

from typing import ClassVar, NamedTuple

from cryptography.hazmat.primitives.asymmetric import ec, x25519
from pydantic import Field, field_validator

from dpsplit.configuration.endpoints import Endpoint
from dpsplit.configuration.settings import RelativePath, Settings
from dpsplit.protocol.identity import Role


class HelperPublicKeys(NamedTuple):
    sealing_key: bytes  # the raw X25519 key to which devices seal their seeds
    tls_key: ec.EllipticCurvePublicKey


def parse_public_keys(public_keys: str) -> HelperPublicKeys:
    try:
        sealing_key, tls_point = map(bytes.fromhex, public_keys.split(":"))
        x25519.X25519PublicKey.from_public_bytes(sealing_key)
        return HelperPublicKeys(sealing_key, ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), tls_point))
    except ValueError:
        raise ValueError("expected the output of `dpsplit init-helper`") from None


class AggregationHelperEndpoint(Endpoint):
    role: ClassVar[Role] = Role.AGGREGATION_HELPER
    public_keys: str | None = None  # without them, no round runs

    @field_validator("public_keys")
    @classmethod
    def check_public_keys(cls, public_keys: str | None) -> str | None:
        if public_keys is not None:
            parse_public_keys(public_keys)
        return public_keys


class ApprovalSettings(Settings):
    public_key: str = Field(pattern=r"^[0-9a-fA-F]{64}$")  # of the key that signs the models which feed the mechanism


class RoundSettings(Settings):
    enabled: bool = True  # takes effect once aggregation_helper.public_keys is set
    interval_s: float = Field(default=600, ge=5)
    max_invited_count: int = Field(default=1500, ge=200, le=2**16)
    planned_round_count: int | None = Field(default=None, ge=1)  # spend the training budgets by then; default: no end
    clip_norm: float = Field(default=1.0, gt=0)
    step_size: float = Field(default=2.0, gt=0)
    training_frame_count: int = Field(default=4, ge=1, le=16)
    validation_data: RelativePath | None = None  # public YOLO or COCO data; default: synthetic daylight clips
    max_edge_upload_bytes: int = Field(default=2**31, ge=2**20)
