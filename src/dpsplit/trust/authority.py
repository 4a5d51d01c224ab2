"""The deployment's certificate authority."""

import contextlib
import datetime
import fcntl
import ipaddress
import logging
import os
import secrets
import shutil
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal, Self, get_args

import msgspec
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID
from msgspec.structs import replace

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import read_small_file, synchronize_directory, write_files_atomically
from dpsplit.protocol.identity import Identity, Role, build_subject, compute_key_digest, read_identity
from dpsplit.protocol.signatures import Trust
from dpsplit.transport import credentials

Step = Literal["start", "switch", "finish"]

STEPS: tuple[Step, ...] = get_args(Step)
AUTHORITY_DIRECTORY_NAME = "authority"
CERTIFICATE_LIFETIME_DAYS = 6 * 365  # a default budget lasts five years, and only an operator can renew
_AUTHORITY_LIFETIME_DAYS = 30 * 365
# A board without a battery-backed clock starts in 1970.
_VALIDITY_START = datetime.datetime(1969, 12, 31, tzinfo=datetime.UTC)
_PEM = serialization.Encoding.PEM
_SIGNING_ROLES = (Role.ACCOUNTANT, Role.COORDINATOR)
ROTATED_ROLES = (*_SIGNING_ROLES, Role.STORE)  # only a rotation ends every right of their revoked keys
_ROTATION_FILE_NAME = "rotation.json"
_NEXT_DIRECTORY_NAME = "next"
_CERTIFIED_DIRECTORY_NAME = "certified-1"  # the number is the format's version
_COMPLETE_RECORD_PATH = Path(_CERTIFIED_DIRECTORY_NAME, "complete")  # absent if an earlier release ran `init`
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

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def lock_authority(path: Path, *, is_exclusive: bool) -> Iterator[None]:
    """Wait for a lock on the authority's directory, or on one of its files."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the certificate authority: {error}") from error
    mode = fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH
    try:
        try:
            fcntl.flock(descriptor, mode | fcntl.LOCK_NB)
        except BlockingIOError:
            _logger.warning("waiting for another command that uses %s", path)
            fcntl.flock(descriptor, mode)
        yield
    finally:
        os.close(descriptor)


def generate_tls_key() -> ec.EllipticCurvePrivateKey:
    """P-256 is the fastest key type that OpenSSL, etcd, gRPC and browsers all accept."""
    return ec.generate_private_key(ec.SECP256R1())


def encode_tls_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def read_tls_key(path: Path) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key(read_small_file(path), None)
    except (OSError, ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InvalidInputError(f"{path}: cannot read the private key: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InvalidInputError(f"{path}: the key must be an ECDSA key on the curve P-256")
    return key


class Rotation(msgspec.Struct, frozen=True):
    """The latest step of a rotation. Every certificate issued from `started_at_s` on belongs to it."""

    step: Step
    started_at_s: int
    format_version: Literal[1] = 1
    finished_count: int = 0  # of earlier rotations
    is_adopted: bool = False  # the next keys of a finished rotation have replaced the old ones
    keys_revoked_before_switch: frozenset[bytes] | None = None  # None before that step, or if release 0.3 took it

    @property
    def credential_number(self) -> int:
        return 2 + len(STEPS) * self.finished_count + STEPS.index(self.step)


class _KeySet:
    """A certificate key with its two roots, and the signing keys of the roles."""

    def __init__(self, directory: Path) -> None:
        self.roots = x509.load_pem_x509_certificates(read_small_file(directory / credentials.AUTHORITY_FILE_NAME))
        self.root_pems = [root.public_bytes(_PEM) for root in self.roots]
        self.server_root, self.device_root = self.roots
        self.trust = msgspec.json.decode(read_small_file(directory / credentials.TRUST_FILE_NAME), type=Trust)
        self.identifier = self.server_root.fingerprint(hashes.SHA256())
        self.key = read_tls_key(directory / credentials.KEY_FILE_NAME)
        self.role_keys = {role: read_small_file(directory / f"{role}.key") for role in _SIGNING_ROLES}


def _create_key_set(directory: Path) -> None:
    key, suffix = generate_tls_key(), secrets.token_hex(4)
    # One key signs under two names, and a device trusts only the first. OpenSSL then does not send the device's own
    # root, which a server would parse in every handshake (journal/fleet-start.md).
    issuers = [
        x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"dpsplit {name} {suffix}")])
        for name in ("authority", "device authority")
    ]
    roots = [
        _start_certificate(issuer, issuer, key.public_key(), _AUTHORITY_LIFETIME_DAYS)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
        for issuer in issuers
    ]
    role_keys = {role: ed25519.Ed25519PrivateKey.generate() for role in _SIGNING_ROLES}
    public_keys = {role: role_key.public_key().public_bytes_raw() for role, role_key in role_keys.items()}
    contents = {directory / f"{role}.key": role_key.private_bytes_raw() for role, role_key in role_keys.items()}
    contents[directory / credentials.KEY_FILE_NAME] = encode_tls_key(key)
    trust = Trust(credentials.FORMAT_VERSION, public_keys)
    contents[directory / credentials.TRUST_FILE_NAME] = msgspec.json.encode(trust)
    contents[directory / credentials.AUTHORITY_FILE_NAME] = b"".join(root.public_bytes(_PEM) for root in roots)
    write_files_atomically(contents)


class Authority:
    """Its directory stays with the operator. It holds one key set, and during a rotation also the next one."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._next_directory = directory / _NEXT_DIRECTORY_NAME
        self.rotation: Rotation | None = None
        try:
            if (directory / _ROTATION_FILE_NAME).exists():
                self.rotation = msgspec.json.decode(read_small_file(directory / _ROTATION_FILE_NAME), type=Rotation)
            step = self.rotation.step if self.rotation else None
            is_adopted = self.rotation and self.rotation.is_adopted
            if step == "finish" and not is_adopted and (self._next_directory / credentials.TRUST_FILE_NAME).exists():
                self._adopt_next_keys()
            self._key_sets = [_KeySet(directory)]  # all are trusted, and the first signs
            self._stored_trust = self._key_sets[0].trust
            if step in ("start", "switch"):
                self._key_sets.insert(1 if step == "start" else 0, _KeySet(self._next_directory))
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{directory}: cannot read the certificate authority: {error}") from error

    @classmethod
    def create(cls, directory: Path) -> Self:
        _create_key_set(directory)
        write_files_atomically({directory / _COMPLETE_RECORD_PATH: b""})
        return cls(directory)

    @property
    def has_recorded_every_key(self) -> bool:
        return (self.directory / _COMPLETE_RECORD_PATH).exists()

    @property
    def revoked_key_digests(self) -> frozenset[bytes]:
        return self._stored_trust.revoked_key_digests

    @property
    def number(self) -> int:
        """The number of the credentials that this authority issues: 1, plus 1 for each step of a rotation."""
        return self.rotation.credential_number if self.rotation else 1

    @property
    def newest_key_set_id(self) -> bytes:
        return self._key_sets[1 if self.rotation and self.rotation.step == "start" else 0].identifier

    @property
    def trust_json(self) -> bytes:
        signing_set, *other_sets = self._key_sets
        rotation_keys = other_sets[0].trust.public_keys if other_sets else {}
        trust = _replace_keys(self._stored_trust, signing_set.trust.public_keys, rotation_keys)
        return msgspec.json.encode(replace(trust, number=self.number))

    def get_role_key(self, role: Role) -> bytes | None:
        return self._key_sets[0].role_keys.get(role)

    def add_revocations(self, key_digests: frozenset[bytes]) -> None:
        """Put `key_digests` into all later credentials, so that a process knows them before it asks any server."""
        if not key_digests <= self.revoked_key_digests:
            trust_path = self.directory / credentials.TRUST_FILE_NAME
            # Concurrent revocations share the directory's lock, and `trust_path` is replaced, so the key is locked.
            with lock_authority(self.directory / credentials.KEY_FILE_NAME, is_exclusive=True):
                trust = msgspec.json.decode(read_small_file(trust_path), type=Trust)
                self._stored_trust = replace(trust, revoked_key_digests=trust.revoked_key_digests | key_digests)
                write_files_atomically({trust_path: msgspec.json.encode(self._stored_trust)})

    def record_identities(self, identities: Iterable[Identity]) -> None:
        """Remember the keys of servers, operators and monitors, so that no store can hide one from a revocation."""
        write_files_atomically({path: b"" for path in map(self._get_record_path, identities) if not path.exists()})

    def list_identities(self) -> set[Identity]:
        return set(_list_records(self.directory))

    def _get_record_path(self, identity: Identity) -> Path:
        return self.directory / _CERTIFIED_DIRECTORY_NAME / identity.role / identity.name / identity.key_digest.hex()

    def _record_expiry(self, identity: Identity) -> bool:
        """Return whether the key is recorded. A renewal also works in a read-only directory."""
        path, expires_at_s = self._get_record_path(identity), time.time() + CERTIFICATE_LIFETIME_DAYS * 86400
        with contextlib.suppress(OSError):
            write_files_atomically({path: b"%d" % expires_at_s})
        return path.exists()

    def list_revoked_key_holders(self) -> list[Identity]:
        """Return the servers that were revoked after the latest `switch`, whose keys that rotation does not retire."""
        if self.rotation is None or self.rotation.keys_revoked_before_switch is None:
            return []
        key_digests = self.revoked_key_digests - self.rotation.keys_revoked_before_switch
        return [
            item for item in self.list_identities() if item.role in ROTATED_ROLES and item.key_digest in key_digests
        ]

    def prepare_next_keys(self, published_id: bytes = b"") -> bytes:
        """Create the keys for the step `start`, unless those of `published_id` exist, and return their identifier."""
        if self.rotation:  # at the step `finish`, an `Authority` would adopt the next keys
            content = msgspec.json.encode(replace(self.rotation, is_adopted=True))
            write_files_atomically({self.directory / _ROTATION_FILE_NAME: content})
        with contextlib.suppress(OSError, ValueError, InvalidInputError):
            if _KeySet(self._next_directory).identifier == published_id != self.newest_key_set_id:
                return published_id
        _create_key_set(self._next_directory)
        return _KeySet(self._next_directory).identifier

    def write_rotation(self, rotation: Rotation, published_id: bytes = b"") -> None:
        """Take the next step. It applies to each `Authority` that is opened afterwards."""
        if rotation.step == "start":
            self.prepare_next_keys(published_id)
        write_files_atomically({self.directory / _ROTATION_FILE_NAME: msgspec.json.encode(rotation)})

    def sign_bundle(self, content: bytes) -> list[bytes]:
        """Return a signature by each key set, so that a host can verify it with whichever it trusts."""
        return [key_set.key.sign(content, ec.ECDSA(hashes.SHA256())) for key_set in self._key_sets]

    def sign_certificate(
        self,
        role: Role,
        name: str,
        public_key: ec.EllipticCurvePublicKey,
        hosts: Iterable[str] = (),
        *,
        is_recorded: bool = False,
    ) -> x509.Certificate:
        """`hosts` are addresses that etcd or Prometheus verify. With `is_recorded`, some copy has recorded the key."""
        alternative_names = [x509.DNSName(role.server_name), *map(_build_alternative_name, hosts)]
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH, *([] if role is Role.DEVICE else [ExtendedKeyUsageOID.SERVER_AUTH])]
        key_set = self._key_sets[0]
        issuer = (key_set.device_root if role is Role.DEVICE else key_set.server_root).subject
        identity = Identity(role, name, compute_key_digest(public_key))
        is_recorded = role is not Role.DEVICE and (self._record_expiry(identity) or is_recorded)
        subject = build_subject(role, name, is_recorded=is_recorded)
        return (
            _start_certificate(subject, issuer, public_key, CERTIFICATE_LIFETIME_DAYS)
            .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(key_set.key.public_key()), critical=False)
            .sign(key_set.key, hashes.SHA256())
        )

    def encode_chain(self, role: Role, certificate: x509.Certificate) -> bytes:
        """Return a certificate file. A server's includes its root, or OpenSSL rebuilds the chain in every handshake."""
        roots = [] if role is Role.DEVICE else [self._key_sets[0].server_root]
        return b"".join(item.public_bytes(_PEM) for item in (certificate, *roots))

    def get_trusted_roots(self, role: Role) -> bytes:
        root_count = 1 if role is Role.DEVICE else 2
        return b"".join(root for key_set in self._key_sets for root in key_set.root_pems[:root_count])

    def build_public_files(self, directory: Path, role: Role, certificate: x509.Certificate) -> dict[Path, bytes]:
        """Return the public files of a credential directory. The last, the trust file, marks it as complete."""
        return {
            directory / credentials.CERTIFICATE_FILE_NAME: self.encode_chain(role, certificate),
            directory / credentials.AUTHORITY_FILE_NAME: self.get_trusted_roots(role),
            directory / credentials.TRUST_FILE_NAME: self.trust_json,
        }

    def build_credentials(
        self, directory: Path, role: Role, name: str, hosts: Iterable[str] = ()
    ) -> tuple[x509.Certificate, dict[Path, bytes]]:
        """Return a credential directory's files, with the role's key if it has one. A TLS key is kept."""
        key_path = directory / credentials.KEY_FILE_NAME
        key = read_tls_key(key_path) if key_path.exists() else generate_tls_key()
        contents = {} if key_path.exists() else {key_path: encode_tls_key(key)}
        if role_key := self.get_role_key(role):
            contents[directory / credentials.ROLE_KEY_FILE_NAME] = role_key
        certificate = self.sign_certificate(role, name, key.public_key(), hosts)
        return certificate, contents | self.build_public_files(directory, role, certificate)

    def issue_credentials(self, directory: Path, role: Role, name: str, hosts: Iterable[str] = ()) -> x509.Certificate:
        certificate, contents = self.build_credentials(directory, role, name, hosts)
        if role is not Role.DEVICE:
            self.record_identities([read_identity(certificate)])
        write_files_atomically(contents)
        return certificate

    def _adopt_next_keys(self) -> None:
        """Overwrite the old key set with the next one. After a crash, the next `Authority` repeats this."""
        trust_path, next_trust_path = (
            path / credentials.TRUST_FILE_NAME for path in (self.directory, self._next_directory)
        )
        trust = msgspec.json.decode(read_small_file(trust_path), type=Trust)
        trust = _replace_keys(trust, _KeySet(self._next_directory).trust.public_keys, {})
        contents = {self.directory / path.name: read_small_file(path) for path in self._next_directory.glob("[!.]*")}
        write_files_atomically(contents | {trust_path: msgspec.json.encode(trust)})
        next_trust_path.unlink()
        synchronize_directory(self._next_directory)
        shutil.rmtree(self._next_directory)


def read_expiry_times_s(directory: Path) -> dict[Identity, int]:
    """Return when each key's latest certificate expires, as far as the authority in `directory` has recorded that."""
    expiry_times_s = {}
    for identity, path in _list_records(directory).items():
        with contextlib.suppress(ValueError):  # it is empty if an earlier release signed the certificate
            expiry_times_s[identity] = int(read_small_file(path))
    return expiry_times_s


def _list_records(directory: Path) -> dict[Identity, Path]:
    paths = directory.glob(f"{_CERTIFIED_DIRECTORY_NAME}/*/*/[!.]*")
    return {Identity(Role(path.parts[-3]), path.parts[-2], bytes.fromhex(path.name)): path for path in paths}


def get_step(number: int) -> Step:
    """Return the step of a rotation to which the credentials of `number` belong."""
    return STEPS[(number - 2) % len(STEPS)]


def _replace_keys(trust: Trust, public_keys: dict[Role, bytes], rotation_keys: dict[Role, bytes]) -> Trust:
    is_first_key = public_keys[Role.ACCOUNTANT] == trust.deployment_id
    first_key = b"" if is_first_key else trust.deployment_id
    return replace(trust, public_keys=public_keys, rotation_keys=rotation_keys, first_accountant_key=first_key)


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
