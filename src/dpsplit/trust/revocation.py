"""Revocation of the keys of servers, operators and monitors."""

import asyncio
import contextlib
import functools
from collections.abc import Collection

from cryptography import x509

from dpsplit.accountant import records
from dpsplit.administration.operator_client import OperatorClient
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.files import read_small_file
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.configuration.rounds import parse_public_keys
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.fleet_statement import GET_STATEMENT, StatementRequest
from dpsplit.protocol.identity import Identity, Role, compute_key_digest, compute_name_digest, read_identity
from dpsplit.protocol.messages import Empty
from dpsplit.store.etcd.messages import GET_MEMBER_STATUS
from dpsplit.transport.credentials import CERTIFICATE_FILE_NAME
from dpsplit.transport.fleet_state import STATEMENT_FILE_NAME
from dpsplit.transport.rpc_client import DEFAULT_TIMEOUT_S, retry_unavailable
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import Authority


async def revoke_credentials(
    client: OperatorClient, authority: Authority, role: Role, names: Collection[str], reason: str = ""
) -> list[str]:
    """Revoke every key that has been certified for each name, and return the names that had an unrevoked key."""
    runtime, fleet = client.runtime, client.runtime.fleet
    known_identities = await _list_identities(client, authority)
    identities = {item for item in known_identities if item.role is role and item.name in names}
    known_names, name_digests = {identity.name for identity in identities}, {}
    if not authority.has_recorded_every_key:  # the keys of `init` may have left this machine before an upgrade
        known_names |= {endpoint.name for endpoint in fleet.get_endpoints(role)}
        known_names |= {role.value} if role in (Role.OPERATOR, Role.MONITOR) else set()
        name_digests = {name: compute_name_digest(role, name) for name in names}
    if unknown_names := sorted(set(names) - known_names):
        path = runtime.configuration.get_credentials_directory(role, unknown_names[0]) / CERTIFICATE_FILE_NAME
        raise InvalidInputError(f"the log has no certificate of {role} {unknown_names[0]}, and {path} is not one")
    if runtime.credentials.identity in identities:
        raise InvalidInputError(
            f"operator {runtime.name} cannot revoke its own key; enrol another operator, and pass --operator"
        )

    def check_store_majority() -> None:
        members = {endpoint.name for endpoint in fleet.get_endpoints(Role.STORE)}
        revoked_names = {
            *names,
            *(item.name for item in known_identities if item.role is Role.STORE and fleet.is_revoked(item)),
            *(name for name in members if compute_name_digest(Role.STORE, name) in fleet.revoked_credential_keys),
        }
        # A later key of a revoked name counts only once a member runs with it.
        valid_names = {item.name for item in running_members if not (item.name in names or fleet.is_revoked(item))}
        lost_names = sorted(members & revoked_names - valid_names)
        if role is Role.STORE and 2 * len(lost_names) > len(members):
            raise InvalidInputError(
                f"without {', '.join(lost_names)}, no store could record a new certificate; enrol a new key for "
                "each revoked member and start it first"
            )
        if any(item.name in names for item in running_members) and 2 * len(valid_names) <= len(members):
            raise InvalidInputError(
                f"the store would stop, because {', '.join(sorted(members - valid_names - set(names)))} does not "
                "serve; start or replace that member first"
            )

    await client.read_statement()
    running_members = await _identify_members(runtime) if role is Role.STORE else set()
    keys = [*((item.name, item.key_digest) for item in identities), *name_digests.items()]
    changed_names = sorted({name for name, key in keys if key not in fleet.revoked_credential_keys})
    action = client.build_action("revoke_certificate", reason)
    action.changes.update({name: {} for name in names})
    action.changes.update({item.name: {"role": role.value, "key_digest": item.key_digest.hex()} for item in identities})
    await client.change_statement(
        action, revoked_credential_keys=[key for _, key in keys], check_previous=check_store_majority
    )
    authority.add_revocations(fleet.revoked_credential_keys)
    return changed_names


async def _identify_members(runtime: Runtime) -> set[Identity]:
    """Return the keys with which the store's members serve."""
    members = set()
    call_method = functools.partial(runtime.client.call_identified_method, timeout_s=DEFAULT_TIMEOUT_S)

    async def identify_member(endpoint: Endpoint) -> None:
        with contextlib.suppress(DpsplitError):
            member, _ = await call_method(endpoint, GET_STATEMENT, StatementRequest(2**63 - 1))
            is_replicated = runtime.configuration.store.kind == "etcd"
            if member and (not is_replicated or (await call_method(endpoint, GET_MEMBER_STATUS, Empty()))[1].is_voter):
                members.add(member)

    await asyncio.gather(*map(identify_member, runtime.fleet.get_endpoints(Role.STORE)))
    return members


def read_revoked_device_keys(configuration: Configuration) -> frozenset[bytes]:
    """Return the revocations that this machine's operators have saved. This calls no server."""
    keys = frozenset[bytes]()
    for path in (configuration.data_directory / Role.OPERATOR).glob(f"*/{STATEMENT_FILE_NAME}"):
        with contextlib.suppress(InvalidInputError):  # its credentials have left this machine
            keys |= Runtime(configuration, Role.OPERATOR, path.parent.name).fleet.revoked_device_keys
    return keys


def record_local_identities(configuration: Configuration, authority: Authority) -> None:
    """Record the keys that `init` of releases 0.1 and 0.2 left only in their credential directories."""
    with contextlib.suppress(OSError):  # the authority's directory may be read-only
        authority.record_identities(read_local_expiry_times_s(configuration).keys() - authority.list_identities())


def read_local_expiry_times_s(configuration: Configuration) -> dict[Identity, int]:
    """Return the expiry of each certificate in this machine's credential directories, except the devices'."""
    expiry_times_s = {}
    for role in set(Role) - {Role.DEVICE}:
        for path in (configuration.credentials_directory / role).glob(f"*/{CERTIFICATE_FILE_NAME}"):
            with contextlib.suppress(ValueError):
                certificate = x509.load_pem_x509_certificate(read_small_file(path))
                expiry_times_s[read_identity(certificate)] = int(certificate.not_valid_after_utc.timestamp())
    return expiry_times_s


async def _list_identities(client: OperatorClient, authority: Authority) -> set[Identity]:
    """Return the certified keys that this machine knows, and those that `enroll sign` has logged on other machines.

    The log is the store's word, so it cannot give a known key another name. What coordinators log is not read at all.
    """
    identities = authority.list_identities() | set(read_local_expiry_times_s(client.runtime.configuration))
    known_keys = {identity.key_digest for identity in identities}
    for key, entry in (await retry_unavailable(lambda: client.store.scan_prefix(records.ACTION_PREFIX))).items():
        for name, fields in records.decode_record(key, entry.value, OperatorAction).changes.items():
            if "public_keys" in fields:  # of `enroll helper`
                key_digest = compute_key_digest(parse_public_keys(str(fields["public_keys"])).tls_key)
                if key_digest not in known_keys:
                    identities.add(Identity(Role.AGGREGATION_HELPER, name, key_digest))
            elif "role" in fields and (key_digest := bytes.fromhex(str(fields["key_digest"]))) not in known_keys:
                identities.add(Identity(Role(str(fields["role"])), name, key_digest))
    return identities
