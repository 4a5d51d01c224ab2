"""The read of every account and version after recovery, as an operator."""

import asyncio
import contextlib
import time
from pathlib import Path

import msgspec

from dpsplit.accountant.ledger import Account
from dpsplit.accountant.records import get_account_key
from dpsplit.administration.operator_client import open_operator_client
from dpsplit.common.errors import DpsplitError, InvalidInputError, NoSpareCapacityError, UnavailableError
from dpsplit.common.files import write_file_atomically
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.detector.model import load_initial_model
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.messages import Empty, ModelVersion
from dpsplit.protocol.round_messages import GET_COORDINATOR_STATUS, Manifest, RoundOutcome
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.store.backend import MAX_BATCH_ITEM_COUNT
from dpsplit.store.interface import LATEST_VERSION_KEY, ROUND_KEY, Entry
from dpsplit.store.remote_backend import GET_ENTRIES
from dpsplit.store.rollback import UPTIME_KEY
from dpsplit.tools.simulation.history import read_run_record
from dpsplit.transport.rpc_client import ReplicaClient, generate_backoff_delays
from dpsplit.transport.runtime import Runtime

FINAL_STATE_FILE_NAME = "final.msgpack"
FINAL_MODEL_FILE_NAME = "final.safetensors"  # the last version, for `dpsplit evaluate --model`
_RECOVERY_TIMEOUT_S = 180
_RETRY_INTERVAL_S = 0.5
# Older weights may be thinned out while the read is in progress.
_VERIFIED_CONTENT_COUNT = 8
_CLOSE_TIMEOUT_S = 60


class StoredVersion(msgspec.Struct, frozen=True):
    """`read_error` says why the weights or the manifest do not match the signed statement."""

    statement: ModelVersion
    committed_at_s: float
    manifest: Manifest | None = None
    source_version: int = 0
    read_error: str = ""


class FinalState(msgspec.Struct, frozen=True):
    """Everything that was acknowledged on this host before `read_at_s` must be in it."""

    read_at_s: float
    accounts: dict[str, Account]
    versions: list[StoredVersion]
    outcomes: list[RoundOutcome]
    installed_digests: list[bytes]  # of the models that are installed on the devices
    approval_key: bytes  # the public key in the devices' configuration
    diverged_keys: list[str] = []  # on whose value or revision the store's members disagree


async def record_final_state(history_directory: Path, runtime: Runtime) -> None:
    """Write the final state of the devices in this host's run record. `runtime` is an operator's."""
    device_ids = [device.device_id for device in read_run_record(history_directory).devices]
    timeout_at_s = time.monotonic() + _RECOVERY_TIMEOUT_S
    while True:
        try:
            write_final_state(history_directory, await _read_final_state(runtime, device_ids, history_directory))
            return
        except UnavailableError:
            if time.monotonic() > timeout_at_s:
                raise
        await asyncio.sleep(_RETRY_INTERVAL_S)


def write_final_state(history_directory: Path, state: FinalState) -> None:
    write_file_atomically(history_directory / FINAL_STATE_FILE_NAME, encode_message(state))


def load_final_state(history_directory: Path) -> FinalState:
    path = history_directory / FINAL_STATE_FILE_NAME
    try:
        return decode_message(path.read_bytes(), FinalState)
    except (OSError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


async def _read_final_state(runtime: Runtime, device_ids: list[str], history_directory: Path) -> FinalState:
    read_at_s, registry = time.monotonic(), RegistryClient(runtime)
    async with open_operator_client(runtime) as client:
        try:
            accounts = await client.read_accounts(device_ids)
        except InvalidInputError:  # The checker reports the account that was lost.
            accounts = await client.read_accounts()
    outcomes = await registry.list_outcomes()
    entries, versions = await registry.list_versions(), []
    for index, (statement, summary) in enumerate(entries):
        manifest, read_error = None, ""
        try:
            if statement.manifest_digest:
                manifest = await registry.get_manifest(statement)
            if index >= len(entries) - _VERIFIED_CONTENT_COUNT:
                write_file_atomically(history_directory / FINAL_MODEL_FILE_NAME, await registry.get_content(statement))
        except UnavailableError:
            raise
        except DpsplitError as error:
            read_error = str(error)
        versions.append(StoredVersion(statement, summary.committed_at_s, manifest, summary.source_version, read_error))
    own_accounts = {device_id: accounts[device_id] for device_id in device_ids if device_id in accounts}
    configuration = runtime.configuration
    installed_digests = [load_initial_model(path).digest for path in {None, configuration.model.path}]
    approval_key = bytes.fromhex(configuration.approval.public_key) if configuration.approval else b""
    keys = [UPTIME_KEY, LATEST_VERSION_KEY, ROUND_KEY, *map(get_account_key, device_ids)]
    diverged_keys = await find_diverged_keys(runtime, keys)
    return FinalState(read_at_s, own_accounts, versions, outcomes, installed_digests, approval_key, diverged_keys)


async def _read_entries(runtime: Runtime, member: Endpoint, keys: list[str]) -> list[Entry | None]:
    """Every host reads at the same time, and a member refuses the bulk calls beyond its limit."""
    delays_s = generate_backoff_delays(first_delay_s=_RETRY_INTERVAL_S / 10)
    while True:
        try:
            return await runtime.client.call_method(member, GET_ENTRIES, keys)
        except NoSpareCapacityError:
            await asyncio.sleep(next(delays_s))


async def find_diverged_keys(runtime: Runtime, keys: list[str]) -> list[str]:
    """Read from each member, and from the first again. A key that has not changed meanwhile must be equal on all."""
    members, diverged_keys = runtime.configuration.store.members, []
    for start in range(0, len(keys), MAX_BATCH_ITEM_COUNT):
        batch = keys[start : start + MAX_BATCH_ITEM_COUNT]
        replies = [await _read_entries(runtime, member, batch) for member in (*members, members[0])]
        for key, *entries in zip(batch, *replies, strict=True):
            if entries[0] == entries[-1] and len(set(entries)) > 1:
                diverged_keys.append(key)
    return diverged_keys


async def wait_for_due_round(operator: Runtime, duration_s: float) -> None:
    """Wait for the outcome of a round that closed within the run. The checker reports one that has none."""
    coordinators = ReplicaClient(operator.client, operator.configuration.coordinators)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_CLOSE_TIMEOUT_S):
            while True:
                open_round = (await coordinators.call_until_answered(GET_COORDINATOR_STATUS, Empty())).open_round
                if open_round is None or (open_round.state == "open" and open_round.closes_at_s > duration_s):
                    return
                await asyncio.sleep(_RETRY_INTERVAL_S)
