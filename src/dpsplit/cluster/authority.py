"""The deployment's certificate authority."""

import datetime
import ipaddress
from collections.abc import Iterable
from pathlib import Path
from typing import Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, x25519
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from dpsplit.protocol import credentials
from dpsplit.protocol.errors import InvalidInputError
from dpsplit.protocol.identity import Role, build_subject

CERTIFICATE_LIFETIME_DAYS = 2 * 365
_AUTHORITY_LIFETIME_DAYS = 30 * 365
# A board without a battery-backed clock starts in 1970.
_VALIDITY_START = datetime.datetime(1969, 12, 31, tzinfo=datetime.UTC)
_PEM = serialization.Encoding.PEM
# One key signs under two names, and a device trusts only the first. OpenSSL then does not send the device's own root,
# which a server would parse in every handshake (journal/fleet-start.md).
_SERVER_ISSUER = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "dpsplit authority")])
_DEVICE_ISSUER = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "dpsplit device authority")])
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    key_cert_sign=True,
    crl_sign=True,
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    encipher_only=False,
    decipher_only=False,
)


def generate_tls_key() -> ec.EllipticCurvePrivateKey:
    """P-256 is the fastest key type that OpenSSL, etcd, gRPC and browsers all accept."""
    return ec.generate_private_key(ec.SECP256R1())


def write_private_file(path: Path, content: bytes) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    path.touch(mode=0o600)
    path.write_bytes(content)


def write_tls_key(directory: Path, key: ec.EllipticCurvePrivateKey) -> None:
    content = key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_private_file(directory / credentials.KEY_FILE_NAME, content)


class Authority:
    """Its directory holds the signing key, and the role keys that it hands to servers. It stays with the operator."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        try:
            self.certificate_pem = (directory / credentials.AUTHORITY_FILE_NAME).read_bytes()
            self.trust_json = (directory / credentials.TRUST_FILE_NAME).read_bytes()
            key = serialization.load_pem_private_key((directory / credentials.KEY_FILE_NAME).read_bytes(), None)
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"{directory}: cannot read the certificate authority: {error}") from error
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        self._key = key
        self._server_root_pem = x509.load_pem_x509_certificate(self.certificate_pem).public_bytes(_PEM)

    @classmethod
    def create(cls, directory: Path, helper_key: bytes | None = None) -> Self:
        """`helper_key` is the public key of an aggregation helper whose private key the authority must not hold."""
        key = generate_tls_key()
        roots = [
            _start_certificate(issuer, issuer, key.public_key(), _AUTHORITY_LIFETIME_DAYS)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
            .sign(key, hashes.SHA256())
            for issuer in (_SERVER_ISSUER, _DEVICE_ISSUER)
        ]
        role_keys: dict[Role, ed25519.Ed25519PrivateKey | x25519.X25519PrivateKey] = {
            Role.ACCOUNTANT: ed25519.Ed25519PrivateKey.generate(),
            Role.COORDINATOR: ed25519.Ed25519PrivateKey.generate(),
        }
        if helper_key is None:
            role_keys[Role.AGGREGATION_HELPER] = x25519.X25519PrivateKey.generate()
        write_tls_key(directory, key)
        for role, role_key in role_keys.items():
            write_private_file(directory / f"{role}.key", role_key.private_bytes_raw())
        public_keys = {role: role_key.public_key().public_bytes_raw() for role, role_key in role_keys.items()}
        if helper_key is not None:
            public_keys[Role.AGGREGATION_HELPER] = helper_key
        trust = credentials.Trust(credentials.FORMAT_VERSION, public_keys)
        (directory / credentials.TRUST_FILE_NAME).write_bytes(msgspec.json.encode(trust))
        (directory / credentials.AUTHORITY_FILE_NAME).write_bytes(b"".join(root.public_bytes(_PEM) for root in roots))
        return cls(directory)

    def sign_certificate(
        self, role: Role, name: str, public_key: ec.EllipticCurvePublicKey, hosts: Iterable[str] = ()
    ) -> x509.Certificate:
        """`hosts` are addresses that etcd or Prometheus verify."""
        alternative_names = [x509.DNSName(role.server_name), *map(_build_alternative_name, hosts)]
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH, *([] if role is Role.DEVICE else [ExtendedKeyUsageOID.SERVER_AUTH])]
        issuer = _DEVICE_ISSUER if role is Role.DEVICE else _SERVER_ISSUER
        return (
            _start_certificate(build_subject(role, name), issuer, public_key, CERTIFICATE_LIFETIME_DAYS)
            .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .sign(self._key, hashes.SHA256())
        )

    def encode_chain(self, role: Role, certificate: x509.Certificate) -> bytes:
        """Return a certificate file. A server's includes its root, or OpenSSL rebuilds the chain in every handshake."""
        return certificate.public_bytes(_PEM) + (b"" if role is Role.DEVICE else self._server_root_pem)

    def get_trusted_roots(self, role: Role) -> bytes:
        return self._server_root_pem if role is Role.DEVICE else self.certificate_pem

    def issue_certificate(
        self, directory: Path, role: Role, name: str, public_key: ec.EllipticCurvePublicKey, hosts: Iterable[str] = ()
    ) -> x509.Certificate:
        """Write the public files of a credential directory."""
        certificate = self.sign_certificate(role, name, public_key, hosts)
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        (directory / credentials.CERTIFICATE_FILE_NAME).write_bytes(self.encode_chain(role, certificate))
        (directory / credentials.AUTHORITY_FILE_NAME).write_bytes(self.get_trusted_roots(role))
        (directory / credentials.TRUST_FILE_NAME).write_bytes(self.trust_json)
        return certificate

    def issue_credentials(self, directory: Path, role: Role, name: str, hosts: Iterable[str] = ()) -> x509.Certificate:
        """Write a whole credential directory, with a new TLS key and the role's key if the authority holds it."""
        key = generate_tls_key()
        write_tls_key(directory, key)
        role_key_path = self.directory / f"{role}.key"
        if role_key_path.exists():
            write_private_file(directory / credentials.ROLE_KEY_FILE_NAME, role_key_path.read_bytes())
        return self.issue_certificate(directory, role, name, key.public_key(), hosts)


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, public_key: ec.EllipticCurvePublicKey, lifetime_days: int
) -> x509.CertificateBuilder:
    validity_end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=lifetime_days)
    builder = x509.CertificateBuilder().subject_name(subject).issuer_name(issuer).public_key(public_key)
    return (
        builder.serial_number(x509.random_serial_number())
        .not_valid_before(_VALIDITY_START)
        .not_valid_after(validity_end)
    )


def _build_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
