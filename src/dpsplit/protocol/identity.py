"""Roles, and the identity that a certificate states."""

import enum
import hashlib
import math
import re
from collections.abc import Container
from dataclasses import dataclass, field

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from cryptography.x509.oid import NameOID

from dpsplit.common.errors import InvalidInputError

NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z"


class Role(enum.StrEnum):
    DEVICE = "device"
    EDGE = "edge"
    ACCOUNTANT = "accountant"
    COORDINATOR = "coordinator"
    AGGREGATION_HELPER = "aggregation_helper"
    STORE = "store"
    FEED = "feed"
    OPERATOR = "operator"
    MONITOR = "monitor"  # reads metrics and status, and changes nothing

    @property
    def server_name(self) -> str:
        """The DNS name in this role's certificates, which clients verify in place of a host name."""
        return f"{self.value.replace('_', '-')}.dpsplit.invalid"


@dataclass(frozen=True, slots=True)
class Identity:
    """The holder of a certificate. `key_digest` survives renewal, and changes when a board is replaced."""

    role: Role
    name: str
    key_digest: bytes
    # The certificate is from a release whose authority did not record every key.
    may_be_unrecorded: bool = field(default=False, compare=False)
    expires_at_s: float = field(default=math.inf, compare=False)  # infinite unless it was read from a certificate

    def is_listed(self, revoked_keys: Container[bytes]) -> bool:
        return self.key_digest in revoked_keys or (
            self.may_be_unrecorded and compute_name_digest(self.role, self.name) in revoked_keys
        )


def compute_name_digest(role: Role, name: str) -> bytes:
    """Among revoked keys, this stands for each certificate of the name whose key may be unrecorded."""
    return hashlib.sha256(f"dpsplit/1/unrecorded keys/{role}/{name}".encode()).digest()


def build_subject(role: Role, name: str, *, is_recorded: bool = False) -> x509.Name:
    """The common name is the role, because etcd takes it as the user name."""
    values = {NameOID.COMMON_NAME: role.value, NameOID.USER_ID: name}
    if is_recorded:
        values[NameOID.ORGANIZATIONAL_UNIT_NAME] = "recorded"
    return x509.Name([x509.NameAttribute(oid, value) for oid, value in values.items()])


def compute_key_digest(public_key: CertificatePublicKeyTypes) -> bytes:
    return hashlib.sha256(public_key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()


def read_identity(certificate: x509.Certificate | x509.CertificateSigningRequest) -> Identity:
    attributes = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    key_digest = compute_key_digest(certificate.public_key())
    role = Role(attributes[NameOID.COMMON_NAME])
    is_unmarked = isinstance(certificate, x509.Certificate) and NameOID.ORGANIZATIONAL_UNIT_NAME not in attributes
    expires_at_s = (
        certificate.not_valid_after_utc.timestamp() if isinstance(certificate, x509.Certificate) else math.inf
    )
    return Identity(
        role, attributes[NameOID.USER_ID], key_digest, is_unmarked and role is not Role.DEVICE, expires_at_s
    )


def check_name(name: str) -> str:
    if not re.match(NAME_PATTERN, name):
        raise InvalidInputError(
            f"a name has 1 to 63 ASCII letters, digits, '_', '.' or '-' and starts with a letter or digit, got {name!r}"
        )
    return name
