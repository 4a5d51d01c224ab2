"""The keys of an aggregation helper that another party operates. Their private halves never leave its machine."""

from dataclasses import dataclass, field
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec, x25519
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from dpsplit.administration.operator_client import OperatorClient
from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import create_private_directory, write_files_atomically
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.rounds import parse_public_keys
from dpsplit.protocol.identity import Role, check_name, read_identity
from dpsplit.store.sqlite_backend import DATABASE_FILE_NAME, create_database
from dpsplit.transport.credentials import KEY_FILE_NAME, ROLE_KEY_FILE_NAME
from dpsplit.trust.authority import Authority, encode_tls_key, generate_tls_key
from dpsplit.trust.authority_checks import check_authority


@dataclass(frozen=True)
class HelperKeys:
    tls_key: ec.EllipticCurvePrivateKey = field(default_factory=generate_tls_key)
    role_key: x25519.X25519PrivateKey = field(default_factory=x25519.X25519PrivateKey.generate)

    def format_public_keys(self) -> str:
        """Return the value of `aggregation_helper.public_keys`."""
        tls_point = self.tls_key.public_key().public_bytes(Encoding.X962, PublicFormat.CompressedPoint)
        return f"{self.role_key.public_key().public_bytes_raw().hex()}:{tls_point.hex()}"


def initialize_helper(directory: Path, name: str, keys: HelperKeys | None = None) -> str:
    """Store `keys`, by default new ones, create an empty store, and return the public keys."""
    credentials_directory, data_directory = (
        directory / parent / Role.AGGREGATION_HELPER / check_name(name) for parent in ("credentials", "data")
    )
    for path in (credentials_directory / KEY_FILE_NAME, credentials_directory / ROLE_KEY_FILE_NAME, data_directory):
        if path.exists():
            raise InvalidInputError(f"{path} exists; a new helper never replaces an existing one")
    keys = keys or HelperKeys()
    create_private_directory(data_directory)
    create_database(data_directory / DATABASE_FILE_NAME)
    contents = {KEY_FILE_NAME: encode_tls_key(keys.tls_key), ROLE_KEY_FILE_NAME: keys.role_key.private_bytes_raw()}
    write_files_atomically({credentials_directory / file_name: content for file_name, content in contents.items()})
    return keys.format_public_keys()


async def enroll_helper(client: OperatorClient, authority: Authority, reason: str) -> Path:
    """Certify the configuration's helper, and return the directory of its public files.

    It cannot open a seed that was sealed to an earlier helper, so its empty store lets it answer no round twice.
    """
    configuration = client.runtime.configuration
    if not (helper := configuration.aggregation_helper) or not helper.public_keys:
        raise InvalidInputError("aggregation_helper.public_keys is not set; `dpsplit init-helper` prints its value")
    directory = configuration.get_credentials_directory(Role.AGGREGATION_HELPER, helper.name)
    if file_names := [name for name in (KEY_FILE_NAME, ROLE_KEY_FILE_NAME) if (directory / name).exists()]:
        raise InvalidInputError(
            f"{directory}: holds a helper's private keys ({', '.join(file_names)}), which the fleet's operator must "
            "not have; delete the directory, and use the keys from `dpsplit init-helper` on another party's machine"
        )
    await check_authority(client, authority)
    action = client.build_action("enroll_helper", reason)
    action.changes[helper.name] = {"public_keys": helper.public_keys}
    await client.log_action(action)
    write_helper_certificate(authority, configuration)
    return directory


def write_helper_certificate(authority: Authority, configuration: Configuration) -> None:
    """Certify the configured helper's TLS key, if there is one, and delete any helper key that `authority` holds."""
    if (helper := configuration.aggregation_helper) and helper.public_keys:
        tls_key = parse_public_keys(helper.public_keys).tls_key
        certificate = authority.sign_certificate(helper.role, helper.name, tls_key, [helper.host])
        directory = configuration.get_credentials_directory(helper.role, helper.name)
        authority.record_identities([read_identity(certificate)])
        write_files_atomically(authority.build_public_files(directory, helper.role, certificate))
        (authority.directory / f"{helper.role}.key").unlink(missing_ok=True)
