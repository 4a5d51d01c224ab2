"""The models and approvals that a backup holds, and that serve after a restore."""

import contextlib

import pytest

from dpsplit.administration.model_changes import log_model_change
from dpsplit.administration.recovery.backup_file import read_header, read_verified_pages, write_backup
from dpsplit.common.errors import UnavailableError
from dpsplit.launcher.initialization import build_deployment_table, initialize_deployment
from dpsplit.protocol.identity import Role
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.rounds.coordinator.registry import BLOB_PREFIX
from dpsplit.rounds.coordinator.server import run_coordinator
from dpsplit.store.blobs import delete_keys, put_blob
from dpsplit.store.etcd.process import EtcdProcess
from dpsplit.store.interface import Transaction
from dpsplit.store.records import build_key
from dpsplit.store.server import run_store
from dpsplit.store.sqlite_backend import SqliteBackend
from dpsplit.tools.approval.approver import STATE_FILE_NAME
from dpsplit.transport.runtime import Runtime
from tests.support.accountant import open_operator
from tests.support.approval import build_trained_model, serve_model
from tests.support.backups import create_backup, replace_store
from tests.support.command import run_command_async
from tests.support.deployment import run_role
from tests.support.store import open_store, serve_account_roles, serve_store


async def test_coordinator_starts_after_a_restore_that_lacks_the_base_of_a_rollback(deployment, backup_path):
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        imported = await serve_model(deployment, build_trained_model().content)  # which no change log has
        await log_model_change(operator, (await serve_model(deployment, source_version=imported.version)).version)
    result = await replace_store(deployment, backup_path)
    async with serve_account_roles(deployment):
        latest = await RegistryClient(deployment.build_runtime(Role.OPERATOR)).get_version()
    assert (latest.version, latest.digest) == (result.first_version, imported.digest)


@pytest.mark.slow
@pytest.mark.parametrize("is_machine_lost", [False, True])
async def test_later_approval_is_restored_or_else_its_serial_number_is_skipped(tmp_path, is_machine_lost):
    configuration = initialize_deployment(tmp_path, build_deployment_table(is_detection_only=True))
    key_directory = (tmp_path / "approval").rename(tmp_path / "key")

    @contextlib.asynccontextmanager
    async def run_servers():
        async with (
            run_role(run_store, Runtime(configuration, Role.STORE, "store-0")),
            run_role(run_coordinator, runtime := Runtime(configuration, Role.COORDINATOR, "coordinator-0")),
        ):
            yield
        await runtime.client.close()

    async def approve_version():
        return await run_command_async(tmp_path, "models", "approve", "--key-directory", key_directory, "--json")

    async with run_servers():
        await run_command_async(tmp_path, "backup", "first.backup")
        await run_command_async(tmp_path, "models", "import", "packaged")
        lost = await approve_version()
    if is_machine_lost:
        (key_directory / STATE_FILE_NAME).unlink()
        (tmp_path / "data/operator/operator/changes.jsonl").write_bytes(b"")
    await run_command_async(tmp_path, "restore", "first.backup")
    async with run_servers():
        if is_machine_lost:
            assert (await approve_version())["serial"] > lost["serial"]
        else:
            runtime = Runtime(configuration, Role.OPERATOR, "operator")
            serving = await RegistryClient(runtime).get_serving_version()
            await runtime.client.close()
            assert serving.approval


async def test_restore_names_the_weights_that_serve_and_the_unapproved_ones(deployment, backup_path):
    async with serve_account_roles(deployment), open_operator(deployment) as operator:
        statement = await RegistryClient(operator.runtime).commit_model(content=build_trained_model().content)
        await log_model_change(operator, statement.version)
    result = await replace_store(deployment, backup_path)
    assert (result.source_version, result.unapproved_version) == (1, statement.version)


async def test_backup_reads_the_blobs_outside_its_snapshot(deployment, backup_path, monkeypatch):
    snapshot_ids, scan_page = [], SqliteBackend.scan_page

    async def scan_expiring_page(self, prefix, after_key, snapshot_id):
        snapshot_ids.append(snapshot_id)
        if snapshot_id > 0 and snapshot_ids.count(snapshot_id) > 2:
            raise UnavailableError("required revision has been compacted")
        return await scan_page(self, prefix, after_key, snapshot_id)

    async with serve_store(deployment), open_store(deployment) as store:
        await put_blob(store, build_key(BLOB_PREFIX, 2), bytes(8 * 2**20))
        expected_keys = (await store.scan_prefix("models/")).keys()
        monkeypatch.setattr(SqliteBackend, "scan_page", scan_expiring_page)
        path = await create_backup(deployment, backup_path.with_name("later"))
    assert {key for page in read_verified_pages(path, read_header(path)) for key in page} >= expected_keys


async def test_backup_starts_over_if_its_serving_weights_expire(deployment, backup_path, monkeypatch):
    async with serve_account_roles(deployment), open_store(deployment) as store:

        async def read_page_after_expiry(prefix, after_key):
            monkeypatch.delattr(store, "read_page")
            await serve_model(deployment, build_trained_model().content)
            await delete_keys(store, build_key(BLOB_PREFIX, 1), lambda key: True)
            return await store.read_page(prefix, after_key)

        store.read_page = read_page_after_expiry
        with pytest.raises(UnavailableError, match="version 1 expired"):
            await write_backup(deployment.build_runtime(Role.OPERATOR), store, backup_path.with_name("later"))


@pytest.mark.parametrize("deployment_options", [{"store_kind": "etcd"}])
async def test_etcd_loads_no_blob_to_divide_a_scan(deployment, monkeypatch):
    loaded_keys, send_request = [], EtcdProcess.send_request

    async def record_request(self, request, *arguments, **options):
        response = await send_request(self, request, *arguments, **options)
        if getattr(request, "keys_only", False):
            loaded_keys.extend(item.key.decode() for item in response.kvs)
        return response

    monkeypatch.setattr("dpsplit.store.etcd.backend._BOUNDARY_INTERVAL", 2)
    monkeypatch.setattr(EtcdProcess, "send_request", record_request)
    async with serve_store(deployment), open_store(deployment) as store:
        for prefix in "models/actions/", BLOB_PREFIX, "models/versions/":
            await store.commit_transaction(Transaction({}, {f"{prefix}{index}": b"" for index in range(30)}))
        assert len(await store.scan_prefix("models/")) == 90
    assert loaded_keys and not any(key.startswith(BLOB_PREFIX) for key in loaded_keys)
