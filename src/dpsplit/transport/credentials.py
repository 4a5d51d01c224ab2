"""One process's credential directory, and the TLS contexts made from it."""

import contextlib
import datetime
import functools
import hmac
import ssl
from pathlib import Path
from typing import cast

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import read_small_file
from dpsplit.protocol.identity import read_identity
from dpsplit.protocol.signatures import Trust

FORMAT_VERSION = 1
CERTIFICATE_FILE_NAME = "certificate.pem"
KEY_FILE_NAME = "key.pem"
AUTHORITY_FILE_NAME = "authority.pem"
TRUST_FILE_NAME = "trust.json"
ROLE_KEY_FILE_NAME = "role.key"
# The first line of a key file that `enroll request` has generated. PEM readers skip it.
HOST_KEY_PREAMBLE = b"Generated on the host that uses it.\n"
EXPIRY_WARNING_DAYS = 60
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class Credentials:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.certificate_path = directory / CERTIFICATE_FILE_NAME
        self.key_path = directory / KEY_FILE_NAME
        self.authority_path = directory / AUTHORITY_FILE_NAME
        try:
            self.trust = msgspec.json.decode(read_small_file(directory / TRUST_FILE_NAME), type=Trust)
            certificate = x509.load_pem_x509_certificate(read_small_file(self.certificate_path))
            self.identity = read_identity(certificate)
            self._key_bytes = read_small_file(self.key_path)
            self.authority_pem = read_small_file(self.authority_path)
        except (OSError, ValueError, KeyError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{directory}: cannot read the credentials: {error}") from error
        if self.trust.format_version != FORMAT_VERSION:
            raise InvalidInputError(
                f"{directory / TRUST_FILE_NAME}: format_version must be {FORMAT_VERSION}, "
                f"got {self.trust.format_version}"
            )
        self.expires_at_s = int(certificate.not_valid_after_utc.timestamp())
        self.certificate_der = certificate.public_bytes(serialization.Encoding.DER)

    @functools.cached_property
    def private_key(self) -> ec.EllipticCurvePrivateKey:
        return cast(ec.EllipticCurvePrivateKey, serialization.load_pem_private_key(self._key_bytes, None))

    @functools.cached_property
    def role_key(self) -> bytes:
        """The raw private key that matches this role's entry in `trust.public_keys`."""
        try:
            return read_small_file(self.directory / ROLE_KEY_FILE_NAME)
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"{self.directory}: cannot read the role key: {error}") from error

    @functools.cached_property
    def client_context(self) -> ssl.SSLContext:
        context = self.build_context(ssl.PROTOCOL_TLS_CLIENT, self.authority_path)
        # A host's OpenSSL settings may prefer P-384, with which a handshake takes five times the CPU on each side.
        context.set_ecdh_curve("prime256v1")
        with contextlib.suppress(ssl.SSLError):  # Debian 12's Python 3.11.2 cannot select this faster group
            context.set_ecdh_curve("X25519")
        return context

    @functools.cached_property
    def server_context(self) -> ssl.SSLContext:
        context = self.build_context(ssl.PROTOCOL_TLS_SERVER, self.authority_path)
        context.num_tickets = 0
        return context

    def compute_keyed_digest(self, message: bytes) -> bytes:
        """Return a digest of `message` that only the holder of these credentials can compute."""
        return hmac.digest(self._key_bytes, message, "sha256")

    def compute_boot_id(self) -> bytes:
        return self.compute_keyed_digest(_BOOT_ID_PATH.read_bytes())

    def compute_board_id(self) -> bytes:
        """Return an identifier that two processes share only if a lock on their key files excludes one of them."""
        status = self.key_path.stat()
        return self.compute_keyed_digest(b"%b/%d/%d" % (_BOOT_ID_PATH.read_bytes(), status.st_dev, status.st_ino))

    def build_context(self, protocol: int, authority_path: Path) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        try:
            context.load_verify_locations(authority_path)
            context.load_cert_chain(self.certificate_path, self.key_path)
        except OSError as error:
            raise InvalidInputError(f"{self.directory}: cannot load the TLS credentials: {error}") from error
        return context


def describe_expiry(expires_at_s: float, now_s: float) -> str | None:
    """Return a warning if a certificate has expired, or will within `EXPIRY_WARNING_DAYS`."""
    if expires_at_s - now_s > EXPIRY_WARNING_DAYS * 86400:
        return None
    date = datetime.datetime.fromtimestamp(expires_at_s, datetime.UTC).date()
    return f"the certificate {'expired' if expires_at_s < now_s else 'expires'} on {date}; run `dpsplit enroll renew`"
