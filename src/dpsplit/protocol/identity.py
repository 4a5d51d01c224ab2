"""Roles, and the identity that a certificate states."""

import enum
import hashlib
from dataclasses import dataclass

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from cryptography.x509.oid import NameOID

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


def build_subject(role: Role, name: str) -> x509.Name:
    """The common name is the role, because etcd takes it as the user name."""
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, role.value), x509.NameAttribute(NameOID.USER_ID, name)])


def compute_key_digest(public_key: CertificatePublicKeyTypes) -> bytes:
    return hashlib.sha256(public_key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()


def read_identity(certificate: x509.Certificate | x509.CertificateSigningRequest) -> Identity:
    attributes = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    key_digest = compute_key_digest(certificate.public_key())
    return Identity(Role(attributes[NameOID.COMMON_NAME]), attributes[NameOID.USER_ID], key_digest)
