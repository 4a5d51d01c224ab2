"""The highest fleet statement that a process has verified, which it also keeps on its disk."""

import asyncio
import contextlib
import hashlib
import logging
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from pathlib import Path

from msgspec import Struct

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.common.files import create_private_directory, read_bounded_file, write_file_atomically
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.fleet_statement import (
    DIGEST_BYTES,
    MAX_CHUNK_COUNT,
    MAX_REVOKED_CREDENTIAL_COUNT,
    MAX_REVOKED_DEVICE_COUNT,
    MAX_STATEMENT_BYTES,
    FleetStatement,
    SignedFleetStatement,
    compute_max_number,
    decode_device_keys,
    encode_device_keys,
    verify_signer,
)
from dpsplit.protocol.groups import GroupTable
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.statement_chunks import Chunks, index_chunks, join_statement, list_missing_chunks, split_statement
from dpsplit.transport.credentials import Credentials

STATEMENT_FILE_NAME = "fleet-statement.msgpack"
_OMISSIONS_SUFFIX = ".omitted-1"  # the number is the format's version
_PRIMARY_ACCOUNTANT_COUNT = 3
_CURRENT_TIMEOUT_S = 1.0
_SAVE_TIMEOUT_S = 5.0  # so that a disk that hangs does not hide later statements

_logger = logging.getLogger(__name__)


class _OmittedRevocations(Struct, frozen=True):
    """The keys that one statement has revoked, and a later one has omitted. They stay revoked."""

    credential_keys: tuple[bytes, ...] = ()
    device_keys: tuple[bytes, ...] = ()


class FleetState:
    def __init__(self, configuration: Configuration, credentials: Credentials, data_directory: Path) -> None:
        self._configuration = configuration
        self._credentials = credentials
        self._path = data_directory / STATEMENT_FILE_NAME
        self._omissions_path = self._path.with_name(STATEMENT_FILE_NAME + _OMISSIONS_SUFFIX)
        self._omitted = _OmittedRevocations()
        self._write_lock = threading.Lock()
        self._listeners: list[Callable[[], None]] = []
        self._endpoints: dict[Role, list[Endpoint]] = {}
        self.returned_members: frozenset[str] = frozenset()  # of the store, whose configured address stays in use
        self.signed: SignedFleetStatement | None = None
        self.head: SignedFleetStatement | None = None  # `signed` as it travels
        self._own_chunks: Chunks = {}
        self._pending_chunks: dict[bytes, bytes] = {}  # of later statements
        self.download_lock = asyncio.Lock()  # so that concurrent polls fetch different chunks
        self.statement = FleetStatement()
        self.revoked_credential_keys = self._trusted_revocations = credentials.trust.revoked_key_digests
        self.revoked_device_keys: set[bytes] = set()  # empty on a device
        self.groups = GroupTable()  # empty on a device
        self.current = asyncio.Event()  # set once the store, or a server that is current, has replied
        self.source_error = "no answer yet"  # why the latest poll of the role nearer to the store failed, or ""
        self.reported_number: int | None = None
        self.outdated = asyncio.Event()  # set when `reported_number` is above the statement's
        self._reported_approval_serial = 0
        self.reported_home_edge_key = 0  # on a device: the home edge of its group, as its latest grant named it
        # The first accountants by name, which alone list the edges and scan the accounts. Their cost for that does not
        # fall as accountants are added. Later statements update the list in place.
        self.primary_accountants: list[Endpoint] = []
        self._update_endpoints()
        self._load_statement()

    @property
    def min_approval_serial(self) -> int:
        return max(self.statement.min_approval_serial, self._reported_approval_serial)

    @property
    def min_new_number(self) -> int:
        return self.statement.number + 1 if self.signed else 0

    @property
    def chunks(self) -> Chunks:
        return {**self._own_chunks, **self._pending_chunks}

    def is_revoked(self, identity: Identity) -> bool:
        keys = self.revoked_device_keys if identity.role is Role.DEVICE else self.revoked_credential_keys
        return identity.is_listed(keys)

    def find_pinned_version(self, device_id: str, held_version: int) -> int:
        """Return the version of the device's group, or 0 if it has none, has passed it, or must no longer use it."""
        version = self.groups.find_settings(device_id).version
        is_valid = version >= max(1, held_version) and self.groups.serials[version] >= self.min_approval_serial
        return version if is_valid else 0

    def add_listener(self, listener: Callable[[], None]) -> None:
        """Call `listener` after each change of the statement."""
        self._listeners.append(listener)

    def report_number(self, device_number: int) -> None:
        """On a device: a server has named `device_number`, which is only a reason to fetch the statement."""
        self.reported_number = device_number
        if device_number > self.statement.number:
            self.outdated.set()

    def report_approval_serial(self, min_serial: int) -> None:
        """On a device: a grant came with `min_serial`. No operator has signed that, so the next grant replaces it."""
        if min_serial != self._reported_approval_serial:
            self._reported_approval_serial = min_serial
            for listener in self._listeners:
                listener()

    def describe_wait(self) -> str:
        return f"waiting for the fleet statement: {self.source_error}"

    async def wait_until_current(self) -> None:
        """Raise UnavailableError while only this process's own disk, which may be old, vouches for the statement."""
        if not self.current.is_set() and not await wait_with_timeout(self.current.wait(), _CURRENT_TIMEOUT_S):
            raise UnavailableError(self.describe_wait())

    def get_endpoints(self, role: Role) -> Sequence[Endpoint]:
        """Return the servers of `role`, in a list that later statements update in place."""
        if role not in self._endpoints:
            self._endpoints[role] = self._merge_endpoints(role)
        return self._endpoints[role]

    def set_returned_members(self, names: Iterable[str]) -> None:
        """Call these store members at their configured addresses, even if a statement retires those."""
        self.returned_members = frozenset(names)
        self._update_endpoints()

    def add_chunks(
        self, head: SignedFleetStatement, chunks: Iterable[bytes], *, admits_unsigned: bool = False
    ) -> list[bytes]:
        """Keep `chunks` for the adoption of `head`, and return the digests of those that it still needs.

        Raise a DpsplitError if `head` is higher, needs chunks, and is not genuine.
        """
        if head.decode_body().number < self.min_new_number or not list_missing_chunks(head, self.chunks):
            return []
        self._verify_statement(head, admits_unsigned=admits_unsigned)
        if len(self._pending_chunks) > MAX_CHUNK_COUNT:  # a relay can attach any digests to a genuine statement
            self._pending_chunks.clear()
        self._pending_chunks |= index_chunks(chunks)
        return list_missing_chunks(head, self.chunks)

    def append_device_keys(self, key_digests: Collection[bytes]) -> bytes:
        """Return the `revoked_devices` of a successor that revokes `key_digests` too."""
        content = self.signed.revoked_devices if self.signed else b""
        content = content[: len(content) - len(content) % DIGEST_BYTES]
        new_keys = set(key_digests) - self.revoked_device_keys
        if self._omitted.device_keys:
            new_keys |= set(self._omitted.device_keys) - decode_device_keys(content)
        return content + encode_device_keys(new_keys)

    async def adopt_statement(self, signed: SignedFleetStatement, *, admits_unsigned: bool = False) -> None:
        """Apply and save `signed` if its number is higher. Raise a DpsplitError if it is higher but not genuine.

        A head needs its chunks from `add_chunks`. The unsigned records of an earlier release count as number 0, and
        the first signed statement replaces them.
        """
        if signed.decode_body().number < self.min_new_number:
            return
        self._verify_statement(signed, admits_unsigned=admits_unsigned)
        self.assume_statement(signed)
        if self.statement.number and not await wait_with_timeout(
            asyncio.to_thread(self._save_statement), _SAVE_TIMEOUT_S
        ):
            _logger.warning("the fleet statement applies, but is not saved after %g s", _SAVE_TIMEOUT_S)

    def verify_signature(self, signed: SignedFleetStatement) -> None:
        """Raise PermissionDeniedError unless an operator who may sign this statement has done so."""
        signer, number = verify_signer(signed, self._credentials.authority_pem), signed.decode_body().number
        if self.is_revoked(signer) if self.statement.number else signer.is_listed(self._trusted_revocations):
            raise PermissionDeniedError(f"the revoked operator {signer.name} has signed the fleet statement")
        if number > compute_max_number(signed.certificate):
            raise PermissionDeniedError(f"operator {signer.name} may not sign the number {number}")

    def assume_statement(self, signed: SignedFleetStatement) -> None:
        """Apply `signed` without verifying or saving it, so that an operator can sign its content again."""
        signed = join_statement(signed, self.chunks)
        statement = self._check_deployment(signed)
        self._check_lists(signed, statement)
        self._apply_statement(signed, statement)

    def _verify_statement(self, signed: SignedFleetStatement, *, admits_unsigned: bool) -> None:
        statement = self._check_deployment(signed)
        if statement.number or not admits_unsigned or statement.servers or statement.retired_servers:
            self.verify_signature(signed)

    def _check_deployment(self, signed: SignedFleetStatement) -> FleetStatement:
        statement = signed.decode_body()
        if statement.number and statement.deployment_id != self._credentials.trust.deployment_id:
            raise InvalidInputError("the fleet statement is of another deployment")
        return statement

    def _check_lists(self, signed: SignedFleetStatement, statement: FleetStatement) -> None:
        is_complete = hashlib.sha256(signed.revoked_devices).digest() == statement.revoked_devices_digest
        if not is_complete and self._credentials.identity.role is not Role.DEVICE:
            raise InvalidInputError("the list of revoked devices does not match the fleet statement")
        has_own_groups = hashlib.sha256(signed.groups).digest() == statement.groups_digest
        if not has_own_groups and (signed.groups or self._credentials.identity.role is not Role.DEVICE):
            raise InvalidInputError("the table of groups does not match the fleet statement")

    def _apply_statement(self, signed: SignedFleetStatement, statement: FleetStatement) -> None:
        credential_keys = frozenset(statement.revoked_credential_keys)
        omitted = self._omitted
        omitted_device_keys = self._add_device_keys(signed.revoked_devices)
        if self.statement.number:  # a store may have invented unsigned records
            new_credential_keys = set(self.statement.revoked_credential_keys) - credential_keys
            self._omitted = omitted = _OmittedRevocations(
                _append_keys(omitted.credential_keys, new_credential_keys, MAX_REVOKED_CREDENTIAL_COUNT),
                _append_keys(omitted.device_keys, omitted_device_keys, MAX_REVOKED_DEVICE_COUNT),
            )
        if signed.groups != self.groups.content:
            self.groups = GroupTable(signed.groups)
        self.signed, self.statement = signed, statement
        self.head, self._own_chunks = split_statement(signed)
        self._pending_chunks.clear()
        self.revoked_credential_keys = self._trusted_revocations.union(credential_keys, omitted.credential_keys)
        self.revoked_device_keys.update(omitted.device_keys)
        self._update_endpoints()
        for listener in self._listeners:
            listener()

    def _add_device_keys(self, content: bytes) -> Collection[bytes]:
        """Revoke the keys of a new statement's list, and return the revoked keys that it omits."""
        earlier_content = self.signed.revoked_devices if self.signed else b""
        if content.startswith(earlier_content) and not len(earlier_content) % DIGEST_BYTES:
            self.revoked_device_keys |= decode_device_keys(content[len(earlier_content) :])
            return ()
        if not self.statement.number:  # a store may have invented unsigned records
            self.revoked_device_keys.clear()
        keys = decode_device_keys(content)
        self.revoked_device_keys |= keys
        return self.revoked_device_keys - keys

    def _update_endpoints(self) -> None:
        for role, endpoints in self._endpoints.items():
            endpoints[:] = self._merge_endpoints(role)
        accountants = sorted(self.get_endpoints(Role.ACCOUNTANT), key=lambda endpoint: endpoint.name)
        self.primary_accountants[:] = accountants[:_PRIMARY_ACCOUNTANT_COUNT]

    def _merge_endpoints(self, role: Role) -> list[Endpoint]:
        members = self._configuration.get_endpoints(role) if role is Role.STORE else ()
        returned = {member.name: member for member in members if member.name in self.returned_members}
        return [returned.get(item.name, item) for item in merge_endpoints(self._configuration, self.statement, role)]

    def _load_statement(self) -> None:
        """The signature is not verified again: the revocations must outlast a rotation of the authority."""
        with _ignore_unreadable_file(self._omissions_path):
            content = read_bounded_file(self._omissions_path, 2 * MAX_STATEMENT_BYTES)
            self._omitted = decode_message(content, _OmittedRevocations)
        with _ignore_unreadable_file(self._path):
            content = read_bounded_file(self._path, MAX_STATEMENT_BYTES)
            self.assume_statement(decode_message(content, SignedFleetStatement))

    def _save_statement(self) -> None:
        try:
            with self._write_lock:
                create_private_directory(self._path.parent)
                signed, omitted = self.signed, self._omitted
                if omitted != _OmittedRevocations():
                    write_file_atomically(self._omissions_path, encode_message(omitted))
                write_file_atomically(self._path, encode_message(signed))
        except OSError as error:
            _logger.warning("the fleet statement applies, but is not saved: %s", error)


def _append_keys(keys: Iterable[bytes], new_keys: Iterable[bytes], max_count: int) -> tuple[bytes, ...]:
    """The earliest have priority, so later statements cannot displace them."""
    return tuple(dict.fromkeys((*keys, *new_keys)))[:max_count]


@contextlib.contextmanager
def _ignore_unreadable_file(path: Path) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:
        pass
    except (OSError, ValueError, InvalidInputError) as error:
        _logger.warning("%s is ignored: %s", path, error)


def merge_endpoints(configuration: Configuration, statement: FleetStatement, role: Role) -> list[Endpoint]:
    """Return the configured servers that the statement has not removed, then the other published ones.

    A configured address, such as a forwarded port, stays in use unless the statement has retired that very address.
    """
    published = {server.name: server for server in statement.servers if server.role is role}
    retired = {(server.name, server.host, server.port) for server in statement.retired_servers if server.role is role}
    retired_names = {name for name, _, _ in retired}
    endpoints = []
    for endpoint in configuration.get_endpoints(role):
        server = published.pop(endpoint.name, None)
        if server and (endpoint.name, endpoint.host, endpoint.port) in retired:
            endpoints.append(endpoint.model_copy(update={"host": server.host, "port": server.port}))
        elif server or endpoint.name not in retired_names:
            endpoints.append(endpoint)
    if role is Role.AGGREGATION_HELPER:  # a device seals its seeds to the configured helper, so only its address moves
        return endpoints or list(configuration.get_endpoints(role))
    for server in published.values():
        endpoint_type = next(item for item in Endpoint.__subclasses__() if item.role is role)
        fields = {"partition": str(server.partition)} if role is Role.FEED else {}
        endpoints.append(
            endpoint_type.model_construct(None, name=server.name, host=server.host, port=server.port, **fields)
        )
    return endpoints
