"""Credentials for another host, whose private key never leaves it.

The host writes a request. The operator answers with a bundle, which holds nothing secret in the clear: a server's role
key is sealed to the request's key. The host installs the bundle.
"""

import contextlib
import functools
import logging
from collections.abc import Callable, Container, Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidTag, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import (
    create_service_directory,
    inherit_directory_owner,
    read_small_file,
    write_files_atomically,
)
from dpsplit.common.parallel import map_in_batches
from dpsplit.configuration.deployment import Configuration
from dpsplit.protocol.fleet_statement import is_certified, is_signed_by_authority
from dpsplit.protocol.identity import Identity, Role, build_subject, check_name, read_identity
from dpsplit.protocol.signatures import Trust
from dpsplit.transport import credentials
from dpsplit.trust.authority import Authority, encode_tls_key, generate_tls_key, get_step, read_tls_key

REQUEST_SUFFIX = ".csr"
BUNDLE_SUFFIX = ".bundle"
BROKER_NAME = "feed-broker"  # the monitor whose certificate also names the host of the MQTT broker
_BATCH_SIZE = 1000  # certificates per job of a worker process
_PEM = serialization.Encoding.PEM
_SEALING_SUITE = hpke.Suite(hpke.KEM.P256, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_SEALING_CONTEXT = b"dpsplit/1/role_key"
_PARSE_ERRORS = (OSError, ValueError, KeyError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion, InvalidInputError)

_logger = logging.getLogger(__name__)


class Applicant(NamedTuple):
    identity: Identity
    public_key: ec.EllipticCurvePublicKey


class Bundle(msgspec.Struct, frozen=True):
    format_version: int
    certificate: str
    authority: str
    trust: str
    sealed_role_key: bytes
    signatures: tuple[bytes, ...] = ()  # of `encode_content()`, by each key set; a bundle without any is only renewed

    def encode_content(self) -> bytes:
        fields = (self.certificate, self.authority, self.trust, self.sealed_role_key)
        return b"dpsplit/1/bundle/" + msgspec.json.encode(fields)


def create_request(configuration: Configuration, role: Role, name: str) -> tuple[bytes, Identity]:
    """Return a request for the key in this host's credential directory, which is generated if it is missing."""
    directory = configuration.get_credentials_directory(role, check_name(name))
    key_path = directory / credentials.KEY_FILE_NAME
    if not key_path.exists():
        _write_credentials(
            directory, role, {key_path.name: credentials.HOST_KEY_PREAMBLE + encode_tls_key(generate_tls_key())}
        )
    builder = x509.CertificateSigningRequestBuilder().subject_name(build_subject(role, name))
    request = builder.sign(read_tls_key(key_path), hashes.SHA256())
    return request.public_bytes(_PEM), read_identity(request)


def _write_credentials(directory: Path, role: Role, contents: dict[str, bytes]) -> None:
    """If root writes them, the user of a service gets its files. An operator's key stays root's."""
    if role is not Role.OPERATOR:
        create_service_directory(directory)
    write_files_atomically({directory / file_name: content for file_name, content in contents.items()})
    if role is not Role.OPERATOR:
        for file_name in contents:
            inherit_directory_owner(directory / file_name)


def read_requests(paths: Iterable[Path], role: Role) -> dict[str, Applicant]:
    """Return the requests in `paths`, which are files or directories, by name. Each must ask for `role`."""
    applicants: dict[str, Applicant] = {}
    names_by_key: dict[bytes, str] = {}
    for path in list_files(paths, REQUEST_SUFFIX):
        applicant = _read_request(path)
        name, key_digest = applicant.identity.name, applicant.identity.key_digest
        if applicant.identity.role is not role:
            raise InvalidInputError(f"{path}: asks for the role {applicant.identity.role}, but --role is {role}")
        if applicants.setdefault(name, applicant).identity.key_digest != key_digest:
            raise InvalidInputError(f"{path}: another request names {name} with a different key")
        if names_by_key.setdefault(key_digest, name) != name:
            raise InvalidInputError(f"{path}: {name} has the same key as {names_by_key[key_digest]}")
    return applicants


def write_bundles(
    configuration: Configuration, authority: Authority, applicants: list[Applicant], directory: Path
) -> None:
    authority.record_identities(item.identity for item in applicants if item.identity.role is not Role.DEVICE)
    contents = map_in_batches(lambda item: _encode_bundle(configuration, authority, item), applicants, _BATCH_SIZE)
    for applicant, content in zip(applicants, contents, strict=True):
        _choose_bundle_path(directory, applicant.identity, {}).write_bytes(content)


def _choose_bundle_path(directory: Path, identity: Identity, roles_by_path: dict[Path, Role]) -> Path:
    """Return NAME.bundle, or NAME@ROLE.bundle if another role has that name. `roles_by_path` records each choice."""
    path = directory / f"{identity.name}{BUNDLE_SUFFIX}"
    qualified_path = directory / f"{identity.name}@{identity.role}{BUNDLE_SUFFIX}"
    if path not in roles_by_path:
        with contextlib.suppress(*_PARSE_ERRORS):
            roles_by_path[path] = read_identity(_read_bundle(path)[1]).role
    if not qualified_path.exists() and roles_by_path.setdefault(path, identity.role) is identity.role:
        return path
    _logger.warning(
        "two roles have the name %s, so the %s's bundle is %s", identity.name, identity.role, qualified_path
    )
    return qualified_path


def _encode_bundle(configuration: Configuration, authority: Authority, applicant: Applicant) -> bytes:
    role_key = authority.get_role_key(applicant.identity.role)
    bundle = Bundle(
        credentials.FORMAT_VERSION,
        _sign_certificate(configuration, authority, applicant).decode(),
        authority.get_trusted_roots(applicant.identity.role).decode(),
        authority.trust_json.decode(),
        _SEALING_SUITE.encrypt(role_key, applicant.public_key, _SEALING_CONTEXT) if role_key else b"",
    )
    signatures = tuple(authority.sign_bundle(bundle.encode_content()))
    return msgspec.json.encode(msgspec.structs.replace(bundle, signatures=signatures))


def install_bundle(configuration: Configuration, path: Path) -> x509.Certificate:
    """Complete the credential directory that holds the bundle's key. Only the installed authority can name another."""
    bundle, certificate = _read_bundle(path)
    identity = _build_applicant(certificate, path).identity
    directory = configuration.get_credentials_directory(identity.role, identity.name)
    key = read_tls_key(directory / credentials.KEY_FILE_NAME)
    if key.public_key() != certificate.public_key():
        raise InvalidInputError(f"{path}: the certificate is not for the key in {directory}")
    authority_path = directory / credentials.AUTHORITY_FILE_NAME
    installed_roots = read_small_file(authority_path) if authority_path.exists() else bundle.authority.encode()
    if not bundle.signatures:
        raise InvalidInputError(
            f"{path}: has no signature; the operator replaces it with `dpsplit enroll renew BUNDLE`"
        )
    if not is_signed_by_authority(bundle.encode_content(), bundle.signatures, installed_roots):
        raise InvalidInputError(
            f"{path}: is damaged, or comes from another deployment's authority than {authority_path}; "
            "if this host missed a whole rotation, delete that file first"
        )
    _verify_certificate(certificate, bundle.authority.encode(), path)
    trust_json = _advance_trust(directory, bundle.trust.encode(), path)
    contents = {
        credentials.AUTHORITY_FILE_NAME: bundle.authority.encode(),
        credentials.CERTIFICATE_FILE_NAME: bundle.certificate.encode(),
        credentials.TRUST_FILE_NAME: trust_json,
    }
    if bundle.sealed_role_key:
        try:
            role_key = _SEALING_SUITE.decrypt(bundle.sealed_role_key, key, _SEALING_CONTEXT)
        except InvalidTag as error:
            raise InvalidInputError(f"{path}: sealed_role_key is damaged") from error
        contents = {credentials.ROLE_KEY_FILE_NAME: role_key} | contents
    _write_credentials(directory, identity.role, contents)
    return certificate


def renew_bundles(
    configuration: Configuration,
    authority: Authority,
    paths: Iterable[Path],
    output_directory: Path | None = None,
    *,
    revoked_device_keys: Container[bytes] = (),
) -> int:
    """Certify each bundle's key again, by default in place, and return their number.

    That authorises no new key, so it needs no store and works after an expiry.
    """

    def renew_bundle(path: Path) -> tuple[Path, Identity, bytes] | None:
        if not (applicant := _accept_renewal(authority, _read_bundle(path)[1], path, revoked_device_keys)):
            return None
        return path, applicant.identity, _encode_bundle(configuration, authority, applicant)

    renewals = [item for item in map_in_batches(renew_bundle, list_files(paths, BUNDLE_SUFFIX), _BATCH_SIZE) if item]
    roles_by_path = {path: identity.role for path, identity, _ in renewals}
    contents = {
        _choose_bundle_path(output_directory, identity, roles_by_path) if output_directory else path: content
        for path, identity, content in renewals
    }
    write_files_atomically(contents)
    return len(contents)


def renew_local_credentials(
    configuration: Configuration, authority: Authority, *, revoked_device_keys: Container[bytes] = ()
) -> int:
    """Renew each credential directory of this machine for its present key, and return their number."""
    trust_json = authority.trust_json

    def build_files(path: Path) -> dict[Path, bytes]:
        try:
            certificate = x509.load_pem_x509_certificate(read_small_file(path))
        except _PARSE_ERRORS as error:
            raise InvalidInputError(f"{path}: not a certificate: {error}") from error
        if not (applicant := _accept_renewal(authority, certificate, path, revoked_device_keys)):
            return {}
        role, directory = applicant.identity.role, path.parent
        shared_contents = {
            credentials.AUTHORITY_FILE_NAME: authority.get_trusted_roots(role),
            credentials.TRUST_FILE_NAME: _advance_trust(directory, trust_json, authority.directory),
            credentials.ROLE_KEY_FILE_NAME: authority.get_role_key(role),
        }
        return {
            shared_path: content
            for name, content in shared_contents.items()
            if content and not _has_content(shared_path := directory / name, content)
        } | {path: _sign_certificate(configuration, authority, applicant)}

    paths = configuration.credentials_directory.glob(f"*/*/{credentials.CERTIFICATE_FILE_NAME}")
    return _write_renewals(build_files, sorted(paths, key=str))


def _advance_trust(directory: Path, trust_json: bytes, source: Path) -> bytes:
    """Return the next trust file of `directory`. Raise if `trust_json` would bring back a retired key."""
    try:
        installed_json = read_small_file(directory / credentials.TRUST_FILE_NAME)
        return _merge_trust(installed_json, trust_json)
    except (FileNotFoundError, ValueError, msgspec.DecodeError):  # nothing valid is installed
        return trust_json
    except InvalidInputError as error:
        raise InvalidInputError(f"{source}: is older than the credentials in {directory}: {error}") from error


@functools.lru_cache(maxsize=16)
def _merge_trust(installed_json: bytes, trust_json: bytes) -> bytes:
    installed, trust = (msgspec.json.decode(content, type=Trust) for content in (installed_json, trust_json))
    if installed.deployment_id != trust.deployment_id:
        return trust_json
    has_same_signer = trust.public_keys == installed.public_keys
    has_same_keys = has_same_signer and trust.rotation_keys == installed.rotation_keys
    # The keys show whether a step is undone, even if an earlier release gave the installed one no number.
    undoes_step = {
        "start": trust.rotation_keys == installed.public_keys,
        "switch": has_same_signer,
        "finish": trust.number == 1,
    }[get_step(trust.number)]
    if trust.number < installed.number or (not has_same_keys and (trust.number == installed.number or undoes_step)):
        raise InvalidInputError(
            f"it has the number {trust.number}, and those have {installed.number}; "
            "run `dpsplit enroll renew` with the current authority"
        )
    if installed.revoked_key_digests <= trust.revoked_key_digests:
        return trust_json
    revoked_key_digests = installed.revoked_key_digests | trust.revoked_key_digests
    return msgspec.json.encode(msgspec.structs.replace(trust, revoked_key_digests=revoked_key_digests))


def _write_renewals(build_files: Callable[[Path], dict[Path, bytes]], paths: list[Path]) -> int:
    """Write nothing unless every path is valid, and return the number of paths that have new files."""
    renewals = map_in_batches(build_files, paths, _BATCH_SIZE)
    write_files_atomically({path: content for files in renewals for path, content in files.items()})
    return len({next(reversed(files)) for files in renewals if files})


def _has_content(path: Path, content: bytes) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return read_small_file(path) == content
    return False


def _accept_renewal(
    authority: Authority, certificate: x509.Certificate, path: Path, device_keys: Container[bytes]
) -> Applicant | None:
    applicant = _build_applicant(certificate, path)
    if applicant.identity.is_listed(authority.revoked_key_digests) or applicant.identity.is_listed(device_keys):
        _logger.warning("%s: not renewed, because its key is revoked", path)
        return None
    _verify_certificate(certificate, authority.get_trusted_roots(Role.DEVICE), path)
    return applicant


def list_files(paths: Iterable[Path], suffix: str) -> list[Path]:
    """Replace each directory in `paths` by its visible files with `suffix`."""
    file_paths = []
    for path in paths:
        matches = sorted(path.glob(f"[!.]*{suffix}")) if path.is_dir() else [path]
        if not matches:
            raise InvalidInputError(f"{path}: the directory holds no {suffix} file")
        file_paths += matches
    return file_paths


def _sign_certificate(configuration: Configuration, authority: Authority, applicant: Applicant) -> bytes:
    role, name = applicant.identity.role, applicant.identity.name
    hosts = [endpoint.host for endpoint in configuration.get_endpoints(role) if endpoint.name == name]
    if configuration.feed and (role, name) == (Role.MONITOR, BROKER_NAME):
        hosts = [configuration.feed.host]
    is_recorded = not applicant.identity.may_be_unrecorded
    certificate = authority.sign_certificate(role, name, applicant.public_key, hosts, is_recorded=is_recorded)
    return authority.encode_chain(role, certificate)


def _read_request(path: Path) -> Applicant:
    try:
        request = x509.load_pem_x509_csr(read_small_file(path))
        if not request.is_signature_valid:
            raise ValueError("its key did not sign it")
    except _PARSE_ERRORS as error:
        raise InvalidInputError(f"{path}: not a valid certificate request: {error}") from error
    return _build_applicant(request, path)


def _build_applicant(source: x509.Certificate | x509.CertificateSigningRequest, path: Path) -> Applicant:
    try:
        identity, public_key = read_identity(source), source.public_key()
        check_name(identity.name)
    except _PARSE_ERRORS as error:
        raise InvalidInputError(f"{path}: the subject must have a role as CN and a name as UID: {error}") from error
    if not isinstance(public_key, ec.EllipticCurvePublicKey) or public_key.curve.name != ec.SECP256R1.name:
        raise InvalidInputError(f"{path}: the key must be an ECDSA key on the curve P-256")
    return Applicant(identity, public_key)


def _read_bundle(path: Path) -> tuple[Bundle, x509.Certificate]:
    try:
        bundle = msgspec.json.decode(read_small_file(path), type=Bundle)
        if bundle.format_version != credentials.FORMAT_VERSION:
            raise ValueError(f"format_version must be {credentials.FORMAT_VERSION}, got {bundle.format_version}")
        msgspec.json.decode(bundle.trust, type=Trust)
        return bundle, x509.load_pem_x509_certificate(bundle.certificate.encode())
    except (*_PARSE_ERRORS, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: not a valid credential bundle: {error}") from error


def _verify_certificate(certificate: x509.Certificate, roots_pem: bytes, path: Path) -> None:
    if not is_certified(certificate, roots_pem):
        raise InvalidInputError(f"{path}: the deployment's authority did not sign this certificate")
