"""The one statement through which operators revoke keys, set the fleet's switches and publish server addresses.

It is signed and numbered, so any process can relay it, and none can forge one or bring back an earlier one.
"""

import contextlib
import functools
import hashlib
import itertools
from collections.abc import Collection, Iterable
from typing import Annotated, Literal, cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec import Meta, Struct

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.groups import MAX_TABLE_BYTES
from dpsplit.protocol.identity import Identity, Role, read_identity
from dpsplit.protocol.messages import Count, Digest, Empty, Name
from dpsplit.protocol.method import Method
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition

MAX_REVOKED_CREDENTIAL_COUNT = 1000  # every device and every trust file holds this list
MAX_REVOKED_DEVICE_COUNT = 2**22  # ten for each of 400,000 cameras; each takes 130 bytes of every server's memory
MAX_BODY_BYTES = 2**19
DIGEST_BYTES = 32
CHUNK_BYTES = 2**16  # see statement_chunks.py
MAX_CALL_CHUNK_COUNT = 16
MAX_CHUNK_COUNT = (MAX_REVOKED_DEVICE_COUNT * DIGEST_BYTES + MAX_TABLE_BYTES) // CHUNK_BYTES
_MAX_DIGESTS_BYTES = MAX_CHUNK_COUNT * (DIGEST_BYTES + 2)
_MAX_HEAD_BYTES = MAX_BODY_BYTES + 2 * CHUNK_BYTES + _MAX_DIGESTS_BYTES + 2**13
_MAX_CHUNKS_BYTES = MAX_CALL_CHUNK_COUNT * (CHUNK_BYTES + 8)
MAX_STATEMENT_BYTES = _MAX_HEAD_BYTES + MAX_CHUNK_COUNT * CHUNK_BYTES
_NUMBERS_PER_CERTIFIED_S = 2**28
_SIGNATURE_PREFIX = b"dpsplit/1/FleetStatement/"
_ECDSA = ec.ECDSA(hashes.SHA256())
CERTIFICATE_ERRORS = (ValueError, KeyError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion)

_DigestList = Annotated[list[Digest], Meta(max_length=MAX_CALL_CHUNK_COUNT)]
_ChunkList = Annotated[
    list[Annotated[bytes, Meta(min_length=CHUNK_BYTES, max_length=CHUNK_BYTES)]], Meta(max_length=MAX_CALL_CHUNK_COUNT)
]


class ServerAddress(Struct, frozen=True, array_like=True):
    role: Role
    name: Name
    host: Annotated[str, Meta(max_length=253)]
    port: Annotated[int, Meta(ge=1, le=65535)]
    partition: Partition = ALL_CAMERAS  # of a feed service


class FleetStatement(Struct, frozen=True, kw_only=True):
    """Number 0 is the state before an operator has signed any statement."""

    format_version: Literal[1] = 1
    deployment_id: bytes = b""
    number: Count = 0
    # The latest `number` that changed a field which devices use. They fetch no other statement.
    device_number: Count = 0
    revoked_credential_keys: tuple[Digest, ...] = ()  # of every role but the devices
    revoked_devices_digest: Digest = hashlib.sha256().digest()  # of `SignedFleetStatement.revoked_devices`
    servers: tuple[ServerAddress, ...] = ()
    retired_servers: tuple[ServerAddress, ...] = ()  # addresses that older configuration files may still name
    is_offloading_stopped: bool = False
    is_training_paused: bool = False
    min_approval_serial: Count = 0
    # The latest step of a rotation: the number of its credentials, and the identifier of that rotation's new keys.
    credential_number: Count = 0
    key_set_id: bytes = b""
    groups_digest: Digest = hashlib.sha256().digest()  # of `SignedFleetStatement.groups`
    replaced_groups_digest: bytes = b""  # of the table before that one, which shows a fork
    has_paused_group: bool = False

    def is_stricter(self, earlier: "FleetStatement") -> bool:
        """Return whether this statement may stop, pause or revoke a camera or a key that `earlier` does not."""
        return (
            self.is_offloading_stopped > earlier.is_offloading_stopped
            or (self.has_paused_group and self.groups_digest != earlier.groups_digest)
            or self.revoked_devices_digest != earlier.revoked_devices_digest
            or not set(self.revoked_credential_keys) <= set(earlier.revoked_credential_keys)
        )


class SignedFleetStatement(Struct, frozen=True):
    body: Annotated[bytes, Meta(max_length=MAX_BODY_BYTES)]
    certificate: Annotated[bytes, Meta(max_length=4096)] = b""  # the signing operator's, in DER
    signature: Annotated[bytes, Meta(max_length=128)] = b""
    revoked_devices: bytes = b""  # key digests in the order of their revocation, which a device's copy omits
    groups: bytes = b""  # a result of `groups.encode_table`, which a device's copy omits too
    # Only in a head: the digests of the chunks that precede `revoked_devices`, and of those that precede `groups`.
    revoked_chunks: tuple[Digest, ...] = ()
    group_chunks: tuple[Digest, ...] = ()

    def __post_init__(self) -> None:
        if len(self.revoked_chunks) + len(self.group_chunks) > MAX_CHUNK_COUNT:
            raise ValueError(f"a fleet statement has at most {MAX_CHUNK_COUNT} chunks")

    def decode_body(self) -> FleetStatement:
        return _decode_body(self.body)

    def decode_device_keys(self) -> frozenset[bytes]:
        return decode_device_keys(self.revoked_devices)


class StatementRequest(Struct, frozen=True):
    min_number: Count


class StatementResponse(Struct, frozen=True):
    number: Count
    is_current: bool  # since its start, the server has read the store or heard from a server that is current
    signed: SignedFleetStatement | None  # the head, if `number` is at least the request's `min_number`


class PushChunksRequest(Struct, frozen=True):
    head: SignedFleetStatement
    chunks: _ChunkList


def decode_device_keys(content: bytes) -> frozenset[bytes]:
    return frozenset(content[start : start + DIGEST_BYTES] for start in range(0, len(content), DIGEST_BYTES))


def encode_device_keys(key_digests: Collection[bytes]) -> bytes:
    return b"".join(sorted(key for key in key_digests if len(key) == DIGEST_BYTES))


def sign_fleet_statement(
    statement: FleetStatement, revoked_devices: bytes, key: ec.EllipticCurvePrivateKey, certificate: bytes
) -> SignedFleetStatement:
    body = encode_message(statement)
    if len(body) > MAX_BODY_BYTES:
        raise InvalidInputError(f"the fleet statement has {len(body)} bytes; the limit is {MAX_BODY_BYTES}")
    return SignedFleetStatement(body, certificate, key.sign(_SIGNATURE_PREFIX + body, _ECDSA), revoked_devices)


def compute_max_number(certificate_der: bytes) -> int:
    """Return the highest number that a certificate may sign.

    It grows with the certificate's expiry, which only the authority sets. A stolen key therefore cannot use up the
    numbers: an operator whose certificate is renewed afterwards can always sign a higher one.
    """
    expiry = x509.load_der_x509_certificate(certificate_der).not_valid_after_utc
    return int(expiry.timestamp()) * _NUMBERS_PER_CERTIFIED_S


def verify_signer(signed: SignedFleetStatement, roots_pem: bytes) -> Identity:
    """Return the operator who signed. A statement stays valid after that operator's certificate has expired."""
    with contextlib.suppress(InvalidSignature, *CERTIFICATE_ERRORS):
        certificate = x509.load_der_x509_certificate(signed.certificate)
        signer = read_identity(certificate)
        if signer.role is Role.OPERATOR and is_certified(certificate, roots_pem):
            public_key = cast(ec.EllipticCurvePublicKey, certificate.public_key())
            public_key.verify(signed.signature, _SIGNATURE_PREFIX + signed.body, _ECDSA)
            return signer
    raise PermissionDeniedError("no operator has validly signed the fleet statement; run `dpsplit fleet publish`")


def is_certified(certificate: x509.Certificate, roots_pem: bytes) -> bool:
    return is_signed_by_authority(certificate.tbs_certificate_bytes, [certificate.signature], roots_pem)


def is_signed_by_authority(content: bytes, signatures: Iterable[bytes], roots_pem: bytes) -> bool:
    with contextlib.suppress(*CERTIFICATE_ERRORS):
        for signature, root_key in itertools.product(signatures, _load_root_keys(roots_pem)):
            with contextlib.suppress(InvalidSignature):
                root_key.verify(signature, content, _ECDSA)
                return True
    return False


@functools.lru_cache(maxsize=4)
def _load_root_keys(roots_pem: bytes) -> list[ec.EllipticCurvePublicKey]:
    return [cast(ec.EllipticCurvePublicKey, root.public_key()) for root in x509.load_pem_x509_certificates(roots_pem)]


@functools.lru_cache(maxsize=4)
def _decode_body(body: bytes) -> FleetStatement:
    return decode_message(body, FleetStatement)


# Every server answers these. They ignore revocations, because no relay can alter a statement.
GET_STATEMENT = Method(
    "get_statement",
    StatementRequest,
    StatementResponse,
    list(Role),
    max_response_bytes=_MAX_HEAD_BYTES,
    allows_revoked_peer=True,
)
# A device polls with this. The response holds no statement, so it fits into a datagram.
GET_STATEMENT_NUMBER = Method(
    "get_statement_number", Empty, StatementResponse, [Role.DEVICE], uses_datagrams=True, allows_revoked_peer=True
)
# The response omits the chunks that the server's statement lacks.
GET_CHUNKS = Method(
    "get_statement_chunks",
    _DigestList,
    _ChunkList,
    set(Role) - {Role.DEVICE},
    max_response_bytes=_MAX_CHUNKS_BYTES,
    allows_revoked_peer=True,
)
# The response has the digests of the chunks that the server still lacks.
PUSH_CHUNKS = Method(
    "push_statement_chunks",
    PushChunksRequest,
    list[Digest],
    set(Role) - {Role.DEVICE, Role.MONITOR},
    max_request_bytes=_MAX_HEAD_BYTES + _MAX_CHUNKS_BYTES,
    max_response_bytes=_MAX_DIGESTS_BYTES + 8,
    allows_revoked_peer=True,
)
# It takes a head, and raises NotFoundError if the server lacks any of its chunks.
PUSH_STATEMENT = Method(
    "push_statement",
    SignedFleetStatement,
    Count,
    set(Role) - {Role.DEVICE, Role.MONITOR},
    max_request_bytes=_MAX_HEAD_BYTES,
    allows_revoked_peer=True,
)
# A device shows its edge a statement that it has from another server. Its copy lacks the revoked devices.
REPORT_STATEMENT = Method(
    "report_statement", SignedFleetStatement, Empty, [Role.DEVICE], max_request_bytes=MAX_BODY_BYTES + 2**13
)
