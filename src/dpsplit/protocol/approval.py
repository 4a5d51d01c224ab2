"""The signature that lets a model feed the mechanism. Its key is on no server."""

from typing import Annotated

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import Meta, Struct

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.messages import Digest
from dpsplit.protocol.signatures import Signed

_MESSAGE_PREFIX = b"dpsplit/1/Approval/"


class Approval(Struct, frozen=True, forbid_unknown_fields=True):
    """The two digests cover all that is not code before the noise: weights, classes, the release's grid and graphs."""

    serial: Annotated[int, Meta(ge=1, le=2**63 - 1)]
    model_digest: Digest
    graph_digest: Digest


def sign_approval(approval: Approval, private_key: Ed25519PrivateKey) -> Signed:
    body = encode_message(approval)
    return Signed(body, private_key.sign(_MESSAGE_PREFIX + body))


def verify_approval(signed: Signed, public_key: bytes) -> Approval:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signed.signature, _MESSAGE_PREFIX + signed.body)
    except InvalidSignature:
        raise PermissionDeniedError("the approval is not signed by approval.public_key") from None
    return decode_message(signed.body, Approval)
