"""An operator's side of the fleet statement: reading the stored one, and signing its successor."""

import asyncio
import contextlib
import hashlib
import logging
from collections.abc import Callable, Collection
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from dpsplit.common.errors import ConflictError, DpsplitError, InvalidInputError, UnavailableError
from dpsplit.common.files import read_bounded_file, write_file_atomically
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.endpoints import Endpoint, get_partition
from dpsplit.protocol.fleet_statement import (
    DIGEST_BYTES,
    GET_STATEMENT,
    MAX_BODY_BYTES,
    MAX_REVOKED_CREDENTIAL_COUNT,
    MAX_REVOKED_DEVICE_COUNT,
    FleetStatement,
    ServerAddress,
    SignedFleetStatement,
    StatementRequest,
    compute_max_number,
    sign_fleet_statement,
)
from dpsplit.protocol.groups import GroupTable
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Trust
from dpsplit.store import statement_records
from dpsplit.store.interface import ABSENT_REVISION, Store
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import poll_servers

# A restore raises the store's `restore_version`. Numbers then jump past any statement that the restore has lost.
_NUMBERS_PER_RESTORE_VERSION = 1_000_000
_MAX_RESTORE_VERSION = 2**36  # so that no server can make an operator use up the numbers
_POLL_TIMEOUT_S, _MINORITY_TIMEOUT_S = 2.0, 0.2
_INITIAL_SERVERS_FILE_NAME = "initial-servers-1.json"  # the number is the format's version

_logger = logging.getLogger(__name__)


class StatementChange(NamedTuple):
    """Revocations are added, and the serial only grows. None keeps a value."""

    revoked_device_keys: Collection[bytes] = ()
    revoked_credential_keys: Collection[bytes] = ()
    servers: tuple[ServerAddress, ...] | None = None
    retired_servers: tuple[ServerAddress, ...] = ()  # besides the previous statement's that `servers` lacks
    is_offloading_stopped: bool | None = None
    is_training_paused: bool | None = None
    min_approval_serial: int = 0
    unsigned: SignedFleetStatement | None = None  # from `find_unsigned_changes`, once the operator has seen them
    is_forced: bool = False  # sign a new statement even if it changes nothing
    credential_number: int = 0
    key_set_id: bytes = b""
    change_groups: Callable[[GroupTable], bytes] = lambda table: table.content  # returns the new table
    # Raises to refuse the change. It runs whenever `runtime.fleet` holds the statement that a commit will replace.
    check_previous: Callable[[], None] = lambda: None


class StoredStatement(NamedTuple):
    signed: SignedFleetStatement | None
    revision: int
    chunk_digests: tuple[bytes, ...] = ()  # that the store holds for it; release 0.3 stored no chunks


def list_servers(runtime: Runtime) -> list[Endpoint]:
    return [endpoint for role in Role for endpoint in runtime.fleet.get_endpoints(role)]


def list_configured_addresses(configuration: Configuration) -> tuple[ServerAddress, ...]:
    return tuple(
        ServerAddress(role, endpoint.name, endpoint.host, endpoint.port, get_partition(endpoint))
        for role in Role
        for endpoint in configuration.get_endpoints(role)
    )


def write_initial_addresses(configuration: Configuration, operator_name: str) -> None:
    """Hosts keep these addresses until a statement retires them, even if no statement has ever listed them."""
    path = configuration.get_credentials_directory(Role.OPERATOR, operator_name) / _INITIAL_SERVERS_FILE_NAME
    write_file_atomically(path, msgspec.json.encode(list_configured_addresses(configuration)))


def read_initial_addresses(runtime: Runtime) -> tuple[ServerAddress, ...]:
    """Return the addresses that `init` has recorded for this operator, if any."""
    path = runtime.credentials.directory / _INITIAL_SERVERS_FILE_NAME
    try:
        return msgspec.json.decode(read_bounded_file(path, MAX_BODY_BYTES), type=tuple[ServerAddress, ...])
    except FileNotFoundError:
        return ()
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: cannot read the initial addresses: {error}") from error


async def poll_highest_statement(runtime: Runtime, *, restore_version: int) -> None:
    """Adopt the servers' highest statement. Once a majority holds it, silent servers delay a change only briefly.

    A statement from before the last restore gets the whole timeout, since a single server may hold a later one.
    """
    servers, numbers = list_servers(runtime), list[int]()

    async def poll_server(server: Endpoint) -> None:
        numbers.extend((await poll_servers(runtime, [server])).values())
        number = runtime.fleet.statement.number
        if number > _compute_min_number(restore_version) and 2 * numbers.count(number) > len(servers):
            timeout.reschedule(min(timeout.when() or 0, asyncio.get_running_loop().time() + _MINORITY_TIMEOUT_S))

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_POLL_TIMEOUT_S) as timeout:
            await asyncio.gather(*map(poll_server, servers))


async def read_stored_statement(runtime: Runtime, store: Store, *, accepts_unverified: bool = False) -> StoredStatement:
    """Return the store's statement, which `runtime.fleet` adopts if it is genuine and higher."""
    entries = await store.scan_prefix(statement_records.POLICY_PREFIX)
    header, signed = entries.get(statement_records.HEADER_KEY), None
    values = {key: entry.value for key, entry in entries.items()}
    try:
        if signed := await statement_records.read_whole_statement(store, values, runtime.fleet.chunks):
            await runtime.fleet.adopt_statement(signed, admits_unsigned=True)
    except UnavailableError:
        raise
    except DpsplitError as error:
        if runtime.fleet.statement.number and not await _has_store_adopted_later_statement(runtime):
            _logger.warning("the store's fleet statement is ignored: %s", error)
        elif signed and accepts_unverified:
            runtime.fleet.assume_statement(signed)
        elif runtime.fleet.statement.number:
            raise ConflictError(
                f"the servers apply a fleet statement that operator {runtime.name} cannot verify: {error}. During a "
                "rotation, install this operator's current bundle. Otherwise run `dpsplit fleet publish --unverified`"
            ) from error
        else:
            raise ConflictError(
                f"the store's fleet statement is not valid, and no server that answers holds another: {error}. After "
                "a restore of a backup from before a rotation, run `dpsplit fleet publish --unverified`"
            ) from error
    head = statement_records.decode_statement(values) if signed else None
    return StoredStatement(signed, header.revision if header else ABSENT_REVISION, head.revoked_chunks if head else ())


async def _has_store_adopted_later_statement(runtime: Runtime) -> bool:
    """A member verifies a stored statement itself, and during a rotation may trust more keys than this operator.

    Only the store is asked. It can refuse a commit anyway, and no other server may block its own revocation.
    """
    numbers = []

    async def read_number(member: Endpoint) -> None:
        with contextlib.suppress(DpsplitError):
            server, response = await runtime.client.call_identified_method(
                member, GET_STATEMENT, StatementRequest(2**63 - 1), timeout_s=_POLL_TIMEOUT_S
            )
            if not (server and runtime.fleet.is_revoked(server)):
                numbers.append(response.number)

    await asyncio.gather(*map(read_number, runtime.fleet.get_endpoints(Role.STORE)))
    if not numbers:
        raise UnavailableError("the store's fleet statement is not valid, and no member reports which one it applies")
    return max(numbers) > runtime.fleet.statement.number


def find_unsigned_changes(runtime: Runtime, stored: StoredStatement) -> SignedFleetStatement | None:
    """Return the records of an earlier release, if they revoke or stop what the servers' signed statement does not.

    That release ran again after an upgrade, or else the store has invented them, so only an operator can accept them.
    """
    if (unsigned := stored.signed) is None or stored.revision != ABSENT_REVISION:
        return None
    fleet, statement = runtime.fleet, unsigned.decode_body()
    is_covered = (
        fleet.revoked_device_keys.issuperset(unsigned.decode_device_keys())
        and fleet.revoked_credential_keys.issuperset(statement.revoked_credential_keys)
        and fleet.statement.is_offloading_stopped >= statement.is_offloading_stopped
        and fleet.statement.is_training_paused >= statement.is_training_paused
    )
    return None if is_covered else unsigned


def _include_unsigned_changes(runtime: Runtime, stored: StoredStatement, change: StatementChange) -> StatementChange:
    """The first stored statement hides the unsigned records for good, so it must include them."""
    if (unsigned := find_unsigned_changes(runtime, stored)) is None:
        return change
    if unsigned != change.unsigned:
        raise ConflictError(
            "the store holds revocations or switches of an earlier release that the servers' fleet statement lacks; "
            "run `dpsplit fleet publish`, which signs them, then repeat this command"
        )
    statement = unsigned.decode_body()
    return change._replace(
        revoked_device_keys={*change.revoked_device_keys, *unsigned.decode_device_keys()},
        revoked_credential_keys={*change.revoked_credential_keys, *statement.revoked_credential_keys},
        is_offloading_stopped=statement.is_offloading_stopped or change.is_offloading_stopped,
        is_training_paused=statement.is_training_paused or change.is_training_paused,
    )


def sign_successor(
    runtime: Runtime, stored: StoredStatement, change: StatementChange, *, restore_version: int
) -> SignedFleetStatement | None:
    """Return the statement that applies `change` to `runtime.fleet`, or None if the stored one says that already."""
    fleet, credentials, previous = runtime.fleet, runtime.credentials, runtime.fleet.statement
    change.check_previous()
    change = _include_unsigned_changes(runtime, stored, change)
    credential_number = max(previous.credential_number, change.credential_number)
    # Only hosts at adjacent steps of a rotation can verify each other's signatures.
    if (own_number := _get_credential_number(credentials.trust)) < credential_number - 1:
        raise ConflictError(
            f"operator {runtime.name} has missed a step of a rotation: its credentials have the number "
            f"{own_number}, and a statement needs at least {credential_number - 1}; install its current "
            "bundle, or run `dpsplit enroll renew`, then repeat this command"
        )
    revoked_devices = fleet.append_device_keys(change.revoked_device_keys)
    device_key_count = len(revoked_devices) // DIGEST_BYTES
    credential_keys = fleet.revoked_credential_keys.union(change.revoked_credential_keys)
    if device_key_count > MAX_REVOKED_DEVICE_COUNT or len(credential_keys) > MAX_REVOKED_CREDENTIAL_COUNT:
        raise InvalidInputError(
            f"at most {MAX_REVOKED_DEVICE_COUNT:,} keys of devices and {MAX_REVOKED_CREDENTIAL_COUNT:,} of other roles "
            f"can be revoked, got {device_key_count:,} and {len(credential_keys):,}"
        )
    servers = change.servers or previous.servers or list_configured_addresses(runtime.configuration)
    earlier_servers = dict.fromkeys(previous.retired_servers + previous.servers + change.retired_servers)
    groups = change.change_groups(fleet.groups)
    device_view = replace(
        previous,
        deployment_id=credentials.trust.deployment_id,
        revoked_credential_keys=tuple(sorted(credential_keys)),
        servers=servers,
        retired_servers=tuple(server for server in earlier_servers if server not in servers),
        min_approval_serial=max(previous.min_approval_serial, change.min_approval_serial),
    )
    statement: FleetStatement = replace(
        device_view,
        credential_number=credential_number,
        key_set_id=change.key_set_id or previous.key_set_id,
        revoked_devices_digest=hashlib.sha256(revoked_devices).digest(),
        is_offloading_stopped=_choose_value(change.is_offloading_stopped, previous.is_offloading_stopped),
        is_training_paused=_choose_value(change.is_training_paused, previous.is_training_paused),
        groups_digest=hashlib.sha256(groups).digest(),
        replaced_groups_digest=previous.replaced_groups_digest
        if groups == fleet.groups.content
        else previous.groups_digest,
        has_paused_group=GroupTable(groups).has_pause,
    )
    min_number = _compute_min_number(restore_version)
    is_stored = stored.signed == fleet.signed and previous.number > min_number
    if statement == previous and is_stored and not change.is_forced:
        return None
    number = max(previous.number, min_number) + 1
    if number > compute_max_number(credentials.certificate_der):
        raise ConflictError(
            f"the fleet statement has the number {previous.number}, above which the certificate of {runtime.name} may "
            "not sign. Only the misuse of an operator's key causes that: run `dpsplit enroll renew`, then revoke that "
            "key if it is still trusted"
        )
    # After a restore, a device may hold a lost statement that differs from `previous`.
    concerns_devices = device_view != previous or not is_stored
    statement = replace(statement, number=number, device_number=number if concerns_devices else previous.device_number)
    signed = sign_fleet_statement(statement, revoked_devices, credentials.private_key, credentials.certificate_der)
    return replace(signed, groups=groups)


def is_possible_successor(earlier_number: int, number: int) -> bool:
    """Return whether `sign_successor` can give `number` to the direct successor of `earlier_number`."""
    return number == earlier_number + 1 or (number > earlier_number and number % _NUMBERS_PER_RESTORE_VERSION == 1)


def _get_credential_number(trust: Trust) -> int:
    """Releases 0.1 and 0.2 stored no number, so the keys show the step."""
    if trust.number:
        return trust.number
    if trust.public_keys[Role.ACCOUNTANT] == trust.deployment_id:
        return 2 if trust.rotation_keys else 1
    return 3 if trust.rotation_keys else 4


def _compute_min_number(restore_version: int) -> int:
    return min(restore_version, _MAX_RESTORE_VERSION) * _NUMBERS_PER_RESTORE_VERSION


def _choose_value(value: bool | None, default: bool) -> bool:
    return default if value is None else value
