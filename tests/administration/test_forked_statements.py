"""A rollback lets two operators sign statements with one number. A restore or reconcile keeps both branches."""

import shutil
import time

import pytest

from dpsplit.administration.group_changes import GroupEditor
from dpsplit.administration.label_changes import set_labels
from dpsplit.administration.recovery.fenced_writer import FencedWriter
from dpsplit.administration.recovery.restore import reconcile_store
from dpsplit.administration.recovery.restore_plan import RestoreOptions
from dpsplit.common.errors import ConflictError
from dpsplit.protocol.groups import GroupTable
from dpsplit.protocol.identity import Role
from dpsplit.store.statement_records import POLICY_PREFIX, read_whole_statement
from tests.support.accountant import open_operator
from tests.support.backups import replace_store
from tests.support.groups import build_rules
from tests.support.store import open_store, serve_store

SERVER_KEY = b"s" * 32
COMMANDS = {
    "stop": lambda client: client.set_offloading_stopped(True),
    "resume": lambda client: client.set_offloading_stopped(False),
    "pause": lambda client: client.set_training_paused(True),
    "revoke_a": lambda client: client.revoke_devices(["a"]),
    "revoke_b": lambda client: client.revoke_devices(["b"]),
    "revoke_server": lambda client: revoke_credential(client, SERVER_KEY),
    "revoke_chunk_0": lambda client: revoke_chunk(client, 0),
    "revoke_chunk_1": lambda client: revoke_chunk(client, 1),
    "pause_a": lambda client: pause_device(client, "a"),
    "pause_b": lambda client: pause_device(client, "b"),
}


@pytest.fixture(autouse=True)
def isolate_second_witness(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "data/state"))


async def revoke_credential(client, key_digest):
    await client.change_statement(client.build_action("revoke_certificate", ""), revoked_credential_keys=[key_digest])


async def revoke_chunk(client, index):
    keys = [number.to_bytes(32) for number in range(2048 * index, 2048 * (index + 1))]
    await client.change_statement(client.build_action("revoke", ""), revoked_device_keys=keys)


async def pause_device(client, device_id):
    await set_labels(client, {device_id: {"site": device_id}})
    await GroupEditor(client).set_rules(build_rules(f"site={device_id}"))


async def run_commands(deployment, names, *, operator_name="operator", clock_offset_s=0):
    options = {"name": operator_name, "get_wall_time_s": lambda: time.time() + clock_offset_s}
    async with serve_store(deployment), open_operator(deployment, **options) as client:
        for name in names:
            await COMMANDS[name](client)


async def fork_statement(deployment, tmp_path, lost_names, later_names, *, clock_offset_s=0, loses_restore=False):
    """The first operator's directory survives the rollback, but the second operator's machine lacks it."""
    data_path = tmp_path / "data"
    shutil.copytree(data_path, tmp_path / "snapshot")
    if loses_restore:
        await run_reconcile(deployment, tmp_path / "lost.backup")
    await run_commands(deployment, lost_names)
    data_path.rename(tmp_path / "lost")
    (tmp_path / "snapshot").rename(data_path)
    await run_commands(deployment, later_names, operator_name="second", clock_offset_s=clock_offset_s)
    shutil.copytree(tmp_path / "lost/operator", data_path / "operator", dirs_exist_ok=True)


async def run_reconcile(deployment, path):
    async with serve_store(deployment):
        await reconcile_store(deployment.build_runtime(Role.OPERATOR), path, RestoreOptions(), is_forced=True)


async def read_statement(deployment):
    async with serve_store(deployment), open_store(deployment) as store:
        values = {key: entry.value for key, entry in (await store.scan_prefix(POLICY_PREFIX)).items()}
        return await read_whole_statement(store, values, {})


def summarize_statement(signed):
    body = signed.decode_body()
    key_count = len(signed.decode_device_keys()) + len(body.revoked_credential_keys)
    return body.is_offloading_stopped, body.is_training_paused, key_count


@pytest.mark.parametrize(
    ("lost_names", "later_names", "options", "expected"),
    [
        (["stop"], ["revoke_a"], {}, (True, False, 1)),
        (["revoke_a", "revoke_b"], ["stop"], {}, (True, False, 2)),
        (["pause", "revoke_server"], ["revoke_a", "revoke_b", "stop"], {}, (True, True, 3)),
        (["stop", "resume"], ["revoke_a"], {}, (False, False, 1)),
        (["revoke_chunk_0"], ["revoke_a", "revoke_chunk_1"], {}, (False, False, 4097)),
        (["stop"], ["resume"], {"clock_offset_s": 30}, (True, False, 0)),
        (["stop"], ["resume"], {"clock_offset_s": 90}, (False, False, 0)),
        (["revoke_a"], ["stop"], {"loses_restore": True}, (True, False, 1)),
    ],
)
async def test_branches_are_merged(deployment, backup_path, tmp_path, lost_names, later_names, options, expected):
    await fork_statement(deployment, tmp_path, lost_names, later_names, **options)
    first_number = deployment.build_runtime(Role.OPERATOR).fleet.statement.number
    await run_reconcile(deployment, tmp_path / "rolled-back.backup")
    merged = await read_statement(deployment)
    assert summarize_statement(merged) == expected
    assert merged.decode_body().number > max(first_number, 1 + len(later_names))
    assert deployment.build_runtime(Role.OPERATOR).fleet.signed == merged
    await replace_store(deployment, backup_path)
    assert summarize_statement(await read_statement(deployment)) == expected


@pytest.mark.parametrize(
    ("later_names", "loses_restore", "expected"),
    [(["pause_b"], False, [True, True]), (["stop", "resume"], False, [True, False]), (["pause_b"], True, [True, True])],
)
async def test_pauses_of_all_branches_stay(deployment, backup_path, tmp_path, later_names, loses_restore, expected):
    await fork_statement(deployment, tmp_path, ["pause_a"], later_names, loses_restore=loses_restore)
    await run_reconcile(deployment, tmp_path / "rolled-back.backup")
    table = GroupTable((await read_statement(deployment)).groups)
    assert [table.find_settings(device_id).is_paused for device_id in "ab"] == expected


async def test_restore_merges_branches_and_keeps_a_later_resume(deployment, backup_path, tmp_path):
    await fork_statement(deployment, tmp_path, ["stop"], ["revoke_a"])
    await replace_store(deployment, backup_path)
    assert summarize_statement(await read_statement(deployment)) == (True, False, 1)
    await run_commands(deployment, ["resume"])
    await replace_store(deployment, backup_path)
    assert summarize_statement(await read_statement(deployment)) == (False, False, 1)


async def test_repeat_of_an_interrupted_reconcile_merges_branches(deployment, backup_path, tmp_path, monkeypatch):
    async def fail_last_write(*arguments, **options):
        raise InterruptedError

    await fork_statement(deployment, tmp_path, ["stop"], ["revoke_a"])
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(FencedWriter, "commit_last_write", fail_last_write)
        await run_reconcile(deployment, tmp_path / "first.backup")
    await run_reconcile(deployment, tmp_path / "second.backup")
    assert summarize_statement(await read_statement(deployment)) == (True, False, 1)


async def test_operator_whom_a_branch_revokes_signs_no_merge(deployment, backup_path, tmp_path, monkeypatch):
    key_digest = deployment.build_runtime(Role.OPERATOR, "second").credentials.identity.key_digest
    monkeypatch.setitem(COMMANDS, "revoke_operator", lambda client: revoke_credential(client, key_digest))
    await fork_statement(deployment, tmp_path, ["revoke_operator"], ["stop", "pause"])
    with pytest.raises(ConflictError, match="one branch revokes the key of operator second"):
        await replace_store(deployment, backup_path, name="second")
    await replace_store(deployment, backup_path)
    assert summarize_statement(await read_statement(deployment)) == (True, True, 1)


async def test_linear_history_gets_no_new_statement_whatever_the_clocks(deployment, backup_path):
    await run_commands(deployment, ["stop", "revoke_a"])
    await run_commands(deployment, ["resume", "revoke_b"], operator_name="second", clock_offset_s=-30)
    expected = await read_statement(deployment)
    await replace_store(deployment, backup_path)
    assert await read_statement(deployment) == expected


async def test_retry_after_a_failed_comparison_is_no_fork(deployment, backup_path, monkeypatch):
    async def commit_after_other_operator(transaction):
        monkeypatch.setattr(first.store, "commit_transaction", commit_transaction)
        await second.revoke_devices(["a"])
        return await commit_transaction(transaction)

    async with (
        serve_store(deployment),
        open_operator(deployment) as first,
        open_operator(deployment, name="second") as second,
    ):
        commit_transaction = first.store.commit_transaction
        monkeypatch.setattr(first.store, "commit_transaction", commit_after_other_operator)
        await first.set_offloading_stopped(True)
    expected = await read_statement(deployment)
    await replace_store(deployment, backup_path)
    assert await read_statement(deployment) == expected
