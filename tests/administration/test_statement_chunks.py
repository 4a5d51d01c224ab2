"""Long lists of revoked devices travel, are stored and are logged in chunks."""

import asyncio
import hashlib
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

from dpsplit.administration.statement_publisher import StatementChange, StoredStatement, sign_successor
from dpsplit.common.errors import InvalidInputError, NotFoundError, PermissionDeniedError
from dpsplit.protocol import fleet_statement
from dpsplit.protocol.fleet_statement import CHUNK_BYTES, MAX_CALL_CHUNK_COUNT
from dpsplit.protocol.identity import Role
from dpsplit.protocol.statement_chunks import join_statement, split_statement
from dpsplit.transport.fleet_state import STATEMENT_FILE_NAME
from dpsplit.transport.network import Network
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.statement_relay import fetch_statement, push_statement, synchronize_server
from tests.support.accountant import open_operator
from tests.support.backups import create_backup, replace_store
from tests.support.releases import FIXED_THIRD_RELEASE_COMMIT, extract_release
from tests.support.store import serve_store

CHUNK_KEY_COUNT = CHUNK_BYTES // 32
# Revokes the keys on its standard input, and writes a backup.
RELEASED_PROGRAM = """
import asyncio, sys
from pathlib import Path
from dpsplit.configuration.deployment import Configuration
from tests.support import accountant, backups, deployment, store

async def revoke_keys():
    existing = object.__new__(deployment.Deployment)
    existing.configuration = Configuration.model_validate_json(sys.argv[1])
    existing._runtimes = []
    keys = set(map(bytes.fromhex, sys.stdin))
    async with store.serve_account_roles(existing), accountant.open_operator(existing) as client:
        await client.change_statement(client.build_action("revoke", ""), revoked_device_keys=keys)
        await backups.create_backup(existing, Path(sys.argv[2]))
    await existing.close()

asyncio.run(revoke_keys())
"""


class CountingNetwork(Network):
    byte_count = 0

    async def exchange(self, endpoint, method_name, request, send):
        response = await send()
        self.byte_count += len(request) + len(response)
        return response


def build_keys(start, count):
    return {hashlib.sha256(b"%d" % index).digest() for index in range(start, start + count)}


def sign_revocations(operator, keys):
    change = StatementChange(revoked_device_keys=keys)
    operator.fleet.assume_statement(sign_successor(operator, StoredStatement(None, 0), change, restore_version=0))


async def revoke_keys(deployment, keys, name="operator"):
    async with open_operator(deployment, name=name) as client:
        await client.change_statement(client.build_action("revoke", ""), revoked_device_keys=keys)


async def read_stored_keys(deployment):
    """Return what a store without a statement on its disk gives to an accountant without one."""
    for path in deployment.configuration.data_directory.glob(f"*/*/{STATEMENT_FILE_NAME}"):
        path.unlink()
    async with serve_store(deployment):
        await synchronize_server(accountant := deployment.build_runtime(Role.ACCOUNTANT))
    return accountant.fleet.revoked_device_keys


async def test_further_revocation_of_a_long_list_transfers_and_logs_little(deployment):
    keys, network = build_keys(0, 250_000), CountingNetwork()
    [endpoint] = deployment.configuration.accountants
    accountant = deployment.build_runtime(Role.ACCOUNTANT, endpoint.name, network=network)
    log_path = deployment.configuration.data_directory / "operator/operator/changes.jsonl"
    async with serve_store(deployment):
        await revoke_keys(deployment, keys)
        await fetch_statement(accountant, deployment.configuration.store.members[0], timeout_s=60)
        assert accountant.fleet.revoked_device_keys == keys
        network.byte_count, log_bytes = 0, log_path.stat().st_size
        await revoke_keys(deployment, new_keys := build_keys(250_000, CHUNK_KEY_COUNT))
        await fetch_statement(accountant, deployment.configuration.store.members[0], timeout_s=60)
    assert accountant.fleet.revoked_device_keys == keys | new_keys
    assert CHUNK_BYTES < network.byte_count < 2 * CHUNK_BYTES
    assert log_path.stat().st_size - log_bytes < 2 * CHUNK_BYTES
    assert deployment.build_runtime(Role.ACCOUNTANT).fleet.revoked_device_keys == keys | new_keys
    assert await read_stored_keys(deployment) == keys | new_keys


async def test_push_supplies_the_chunks_that_a_server_lacks(deployment, monkeypatch):
    monkeypatch.setattr("dpsplit.transport.statement_relay._PUSH_TIMEOUT_S", 60)
    operator, accountant = deployment.build_runtime(Role.OPERATOR), deployment.build_runtime(Role.ACCOUNTANT)
    sign_revocations(operator, keys := build_keys(0, (2 * MAX_CALL_CHUNK_COUNT + 1) * CHUNK_KEY_COUNT + 5))
    accountant.fleet.current.set()
    async with serve_methods(accountant, {}):
        assert not await push_statement(operator, [accountant.endpoint])
    assert accountant.fleet.revoked_device_keys == keys


async def test_relay_cannot_alter_or_omit_a_chunk(deployment):
    operator, fleet = deployment.build_runtime(Role.OPERATOR), deployment.build_runtime(Role.ACCOUNTANT).fleet
    sign_revocations(operator, build_keys(0, 2 * CHUNK_KEY_COUNT + 5))
    head, chunks = split_statement(operator.fleet.signed)
    assert join_statement(head, chunks) == operator.fleet.signed
    with pytest.raises(PermissionDeniedError):
        fleet.add_chunks(replace(head, signature=b""), map(bytes, chunks.values()))
    assert fleet.add_chunks(head, [bytes(chunks[head.revoked_chunks[0]]), bytes(CHUNK_BYTES)]) == [
        head.revoked_chunks[1]
    ]
    with pytest.raises(NotFoundError):
        await fleet.adopt_statement(head)
    for digests in head.revoked_chunks[:1], (head.revoked_chunks[0], hashlib.sha256(bytes(CHUNK_BYTES)).digest()):
        with pytest.raises(InvalidInputError, match="does not match"):
            await fleet.adopt_statement(replace(head, revoked_chunks=digests))
    assert not fleet.revoked_device_keys


def test_successor_lists_the_keys_that_a_statement_has_omitted(deployment):
    operator = deployment.build_runtime(Role.OPERATOR)
    sign_revocations(operator, keys := build_keys(0, 3))
    content = min(keys) + b"x"  # would shift every appended key
    body = replace(operator.fleet.statement, number=2, revoked_devices_digest=hashlib.sha256(content).digest())
    credentials = operator.credentials
    operator.fleet.assume_statement(
        fleet_statement.sign_fleet_statement(body, content, credentials.private_key, credentials.certificate_der)
    )
    sign_revocations(operator, build_keys(3, 1))
    assert operator.fleet.signed.decode_device_keys() == build_keys(0, 4)


async def test_restore_needs_only_the_log_of_the_last_statement(deployment, backup_path):
    keys = build_keys(0, 2 * CHUNK_KEY_COUNT + 5)
    async with serve_store(deployment):
        await revoke_keys(deployment, keys - {min(keys)}, name="second")
        await revoke_keys(deployment, [min(keys)])
    shutil.rmtree(deployment.configuration.data_directory / "operator/second")
    (deployment.configuration.data_directory / "operator/operator" / STATEMENT_FILE_NAME).unlink()
    await replace_store(deployment, backup_path)
    assert await read_stored_keys(deployment) == keys
    async with serve_store(deployment):
        later_path = await create_backup(deployment, backup_path.with_name("later"))
    (deployment.configuration.data_directory / "operator/operator/changes.jsonl").unlink()
    await replace_store(deployment, later_path, is_change_log_lost=True)
    assert await read_stored_keys(deployment) == keys


@pytest.mark.parametrize("is_restored", [False, True])
async def test_long_list_of_the_last_release_stays_whole_in_the_store(deployment, tmp_path, is_restored):
    """That release stored the list inside the statement, so the store has none of its chunks."""
    keys = build_keys(0, 2 * CHUNK_KEY_COUNT + 5)
    backup_path = tmp_path / "backup"
    for role in Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.OPERATOR:
        deployment.build_runtime(role)
    (release_directory := tmp_path / "release").mkdir()
    options = extract_release(FIXED_THIRD_RELEASE_COMMIT, release_directory)
    options |= {"input": "\n".join(key.hex() for key in keys), "text": True, "cwd": release_directory}
    table = deployment.configuration.model_dump_json(exclude_defaults=True)
    command = [sys.executable, "-c", RELEASED_PROGRAM, table, backup_path]
    await asyncio.to_thread(subprocess.run, command, check=True, **options)
    assert deployment.build_runtime(Role.OPERATOR).fleet.revoked_device_keys == keys
    assert await read_stored_keys(deployment) == keys
    if is_restored:
        await replace_store(deployment, backup_path)
    else:
        keys |= build_keys(len(keys), 1)
        async with serve_store(deployment):
            await revoke_keys(deployment, keys)
    assert await read_stored_keys(deployment) == keys
